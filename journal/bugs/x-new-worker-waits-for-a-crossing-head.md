# A new worker stopped copying from its peer to wait for a head that was still crossing

**Found by** an independent test of the core.

**How it showed.** A delta that needed 80 s of the link was published while a worker joined. It served after 110 s, where 90 are promised and the copy needed 43.

**Cause.** Each span was taken at the log's head, and only that head was served afterwards.

**A failed attempt.** Once the next version had been awaited for 5 s, the bootstrap went on with the version that its peers offered. The real worker still took 111 s, and the change was taken out.
We had assumed that a manifest crosses last. Logs of dense deltas show that it arrives within 3 s, long before the pieces, which probably explains that.

**Fix.** A bootstrap has a goal (`worker/building/goal.py`), with no timer. It begins as the head. It moves on to a later version once that one's pieces are all within reach, or the peers' snapshots have moved on.
It moves to the head at once if it would be over 3 behind, or is no longer kept.

**Tests.** `test_a_new_worker_serves_what_its_peer_has_while_the_head_is_crossing`, and `test_a_new_worker_finishes_its_copy_while_a_long_version_crosses`, which has a real queue on the link, for a delta and for a keyframe.

**Cost.** A new worker may swap, and its engine load, once more.

## A replica's later host

**Found by** reading that fix, and then shown in simulation: the host served after 101 s.

**Cause.** Only a first host kept its goal. The others built what it named, which was the head.

**Fix.** A later host keeps its goal, and swaps to it, while that is the version that its first host serves.

**Test.** `test_so_does_a_replica_s_later_host`.
