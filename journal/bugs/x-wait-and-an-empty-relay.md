# `wait` returned while a replaced relay held none of the head

**Found by** an independent test of the operator's tools (P67).

**How it showed.** An emptied relay was copying from its sibling at 16 Mbit/s, and `wait` returned when it had 3% and 8% of the keyframe. Replacing the second relay next made 0.13 copies cross the link again. Nothing was lost.

**Cause.** A relay's `version` is the one that it has heard of. Nothing told `wait` what it holds.

**Fix.** A relay reports `is_filling` until its first pass over the deltas, and its first over the keyframe, have ended. `wait` waits for that.
It does not ask that the relay hold the head, since one whose region has lost both disks is rightly sent nothing old (D20). So a pass that ends in an error, or finds no sibling with the pieces, counts too.

**Tests.** `test_a_replaced_relay_says_that_it_is_filling_until_it_has_the_head`, and the relay's case in `tests/monitor/test_settling.py`.

**Cost.** After a relay is replaced, `wait` takes as long as its copy does.
