# T29: beside emptied relays, a worker's rot is repaired over the link

Found by a tester. It is open, and no fix was tried.

**How it shows.** After both relays had lost their disks, one flipped bit in a worker cost the link 1.4 MB, and the worker refused for 9 s instead of 2. Its peers had the chunk.

**Cause.** A worker asks only relays for a single chunk, and they make it from a keyframe's piece and the deltas since. Peers have no route for one chunk.

**Test.** `test_rot_in_one_worker_draws_nothing_old_over_the_link` is expected to fail.
