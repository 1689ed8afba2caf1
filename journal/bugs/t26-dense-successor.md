# T26: a small version waited for the dense one after it

**How it showed.** A worker had to drain a long rollout for a usual delta, and a dense one was committed meanwhile. It served neither for 47 to 52 s, with no fault.
Found by a tester of the core. A slow build of the version before did the same in the simulation.

**Cause.** [T3's fix](t3-dense-deltas.md) has a worker build the next version alone if it has lately waited long for pieces. It chose once, before it had waited, and never again.

**Fix.** A worker that is waiting for the head chooses again as soon as it has waited long.

**Test.** `test_a_version_does_not_wait_for_a_long_one_after_it` took 44 s in both cases. On real processes the tester's case now takes 19 s.

**Cost.** One more swap in that case, and what had been built of the dense version is built again.

**Trying to break it.** With overlapping long pins and random usual and dense deltas on real processes, the worst lag was 27 s, at 1.05 to 1.07 copies. A delta larger than a worker's cache was not tried.
