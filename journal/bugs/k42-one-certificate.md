# K42: workers share one certificate (partly fixed)

**Found by** a review of the documents.

**How it shows.** One worker can say goodbye or report in another's name, invent others ([S24](s24-invented-workers.md)), and answer another's clients if it can take their connections.

**Fixed** for the hosts of a listed replica, which now have [a certificate of their own](s27-posing-as-a-host.md), as far as they speak for that replica.

**Impossible for workers that join.** They start from one shared folder, under any name and address (D47, P80). A new worker and an impostor hold the same files and send the same bytes.
A key that a worker makes for itself would only move that to its next empty disk.

**Open for listed workers** that have the whole model (`test_a_worker_cannot_say_goodbye_for_another`, expected to fail). The replicas' certificates would serve, with a folder for each worker.
That was not built: P80 lets all workers share a folder, and clients would have to check each worker's name, which `worker_tls` doesn't.
[A patch](../../benchmarks/alternatives/worker_certificates.patch) has a first sketch, which was never run.

**Fixed: any worker's goodbye ended a first host's lease.** A goodbye that named no replica needed no replica's keys, and the relay dropped every claim of that name. It now checks the caller against the replica of each claim and row that it would change (`test_a_goodbye_that_names_no_replica_does_not_end_its_first_host_s_lease`).
