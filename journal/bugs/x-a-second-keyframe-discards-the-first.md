# A second keyframe throws away the crossing of the first

Found by an independent test of the core. **Still open: no fix has been tried.**

**How it shows.** The trainer publishes a keyframe when the one before it has crossed by three quarters. That one was due after 97 s, and workers had nothing new for 127. With a delta in place of the second keyframe it took 62.

**Cause.** `choose_keyframe` and `wanted_after` skip to the newest keyframe, without counting what has already crossed.

**Test.** `test_a_keyframe_that_has_nearly_crossed_is_not_given_up_for_the_next`, which is expected to fail.
