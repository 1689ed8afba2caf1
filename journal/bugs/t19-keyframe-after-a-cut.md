# T19: after a long cut, relays waited for each other

**How it showed.** With one seed in 40, every worker was late after a cut of 30 s. Found by running more seeds of `_long_cut`.

**Cause.** The missed deltas outweighed a keyframe, so workers asked for that, and relays made it out of those deltas. Each makes a few pieces at a time, and fetched only
what these needed. Half of that was the other relay's share, which was busy with other pieces and didn't want it yet. So both waited for a stall, again and again.

**Fix.** A relay that must make a keyframe for a worker wants all the deltas that it has missed at once.

**Test.** `test_relays_fetch_the_deltas_for_a_keyframe_…` has them begin at opposite ends: 1.6 s, and 12.4 before. Seed 26 is in `test_heal.py`.

**Cost.** None known. The same pieces cross.

**Trying to break it.** Nobody has attacked it on real processes.
