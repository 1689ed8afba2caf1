# S27: any worker can pose as a replica's host (open)

**Found by** a review of the documents.

**How it shows.** A caller with the workers' certificate names itself as a listed host, and the first host takes it in that host's place. By reading, it can also claim the first host's lease at the relays.

**Cause.** All workers share one certificate, so nothing that a host has sets it apart from any other worker.

**No fix was built.** Checking the caller's address against the file fails behind address translation, and does nothing for unlisted hosts and spares, which may have any name and address.
It needs a key for each replica, which `init` and `rotate` would issue and operators would hand out.

**Test.** `test_another_worker_cannot_pose_as_a_replica_s_host`, which is expected to fail.
