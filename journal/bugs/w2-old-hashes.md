# W2: a version was activated on old hashes

**How it showed.** A bit was flipped in the standby buffer after a pending version had been pre-applied, 2 s before its commit. The worker
activated it, and sound pins gave the wrong bit for 6 s. Found by the review of the worker, and by the audit of the promises.

**Cause.** To save time after the commit, the build trusted any chunk's hash that was less than 10 s old (38 s at 140 GB). No hash covered the
header, which was written when the build began.

**Fix.** After the commit and the last write, one pass that only reads hashes the whole buffer against the manifest. Chunks that differ are built
again, and then the whole pass is repeated. The header is written anew at the swap. The ages of hashes, and the simulation's excuse for fresh
rot, are gone. What rots after its chunk's last hash is still left to the scrub, as it must be.

**Test.** `test_what_rots_between_its_building_and_the_swap_is_never_activated`.

**Cost.** One more pass of hashing between each commit and its swap. By itself, on a busy AMD EPYC, a pass over 2.8 GB took 0.4 s of CPU: that was
0.40 s on one thread, and 0.16 to 0.21 s on 4 or 16. By projection 140 GB take 20 s of CPU, and so 1.3 s on 16 idle cores, if memory keeps up, or
8 to 10 s at the rate of that busy machine. It comes out of the 30 s. The fleet's benchmarks were not run again, so their times lack it.

**Trying to break it.** It held under random rot, in which the last pass rebuilt chunks four times.
Of 432 flips in the standby buffer, none that was older than 38 ms got through a swap. Before the fix 68 did.
