# T29: beside emptied relays, a worker's rot is repaired over the link

Found by a tester.

**How it shows.** After both relays had lost their disks, one flipped bit in a worker cost the link 1.4 MB, and the worker refused for 9 s instead of 2. Its peers had the chunk.

**Cause.** A worker asked only relays for a single chunk, and they make it from a keyframe's piece and the deltas since. Peers had no route for one chunk.

**Fix.** Workers have the relays' route for a chunk, and are asked first (`worker/swarm/repairs.py`). A snapshot piece would have needed no new route. But it is up to 16 chunks, and a peer doesn't announce one that this worker has announced itself.

**Cost.** Peers that all stay silent delay a repair by 5 s, once for each version.

**Test.** `test_rot_in_one_worker_draws_nothing_old_over_the_link`. The audit's `rot_beside_empty_relays` held B13 and D20 with the seed that had broken them, at 1.06 copies and not 1.94.
