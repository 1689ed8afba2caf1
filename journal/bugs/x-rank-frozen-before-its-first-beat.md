# A rank of vLLM that froze before its first heartbeat was never noticed

**How it showed.** In CI, `test_a_frozen_rank_is_told_from_a_dead_one_and_a_live_one` once waited 60 s in vain for a stopped rank's silence. The test was right.

**Cause.** A rank's file holds a time of the monotonic clock. It got its name before the first beat, and so had the time of day, decades ahead.

**Fix.** The time is set before the file gets its name.

**Test.** `test_a_rank_that_freezes_before_its_first_beat_falls_silent_too`, which fails every time without it.

**Cost.** None.
