# A version that had arrived waited for the next one

**Found by** an independent test of the core.

**How it showed.** Deltas that needed 11, 5 and 24 s of the link came 5 s apart. A replica served the second after 36 s, and a whole-model worker after 13. That one took 38 s too, if the third was under 4% of the weights.

**Cause.** Serving an earlier version while the link has a queue ([T3](t3-dense-deltas.md)) was switched off for replicas, whose later hosts could not go back from the head. And it judged the later deltas by their size, whatever the link's speed.

**Fix.** The first host may name the earlier version, and a later host then leaves the head and builds that, even if it has the head staged. A version that a host has declined is not named again.
Later deltas also count as slow once they have been awaited for 5 s.

That also mends a delta of 23 s with seven usual ones behind it, which took 34 to 38 s. One run took 30, so nothing is to spare.

**Test.** `test_a_version_that_has_arrived_does_not_wait_for_the_next`.

**Cost.** After a stall a worker may swap, and so drain, once more on its way to the head.

**Still open.** With 60 MB on a link of 0.5 Mbit/s, the second version was served after 26 s in one run and 36 in another. In the traced run the worker served each version as soon as it had it, but the first
reached it after 31 s, where the link needs 12.
