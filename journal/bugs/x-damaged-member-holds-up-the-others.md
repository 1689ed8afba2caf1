# One damaged member kept two sound ones from starting

**How it showed.** After the fix of [L26](l26-old-disk-votes.md), a member with a damaged database and a long log stayed first in line for good. Found, in three forms, by an independent test of that fix.

**Cause.** Only waiting members showed their logs, so nobody could tell that a running one had all that the damaged one had. And the damaged one showed itself too briefly between its tries.

**Fix.** A failing member is passed over if one that runs was seen with as long a log, or has committed that far. It shows itself for longer than a sound one needs to start. If it may really be ahead, `accept-loss` passes over it, and the log says so.

**Tests.** `test_a_member_that_cannot_start_is_passed_over_unless_it_may_have_a_commit` and `test_the_operator_can_pass_over_a_member_that_is_ahead_and_cannot_start`. The brief showing has no test in the suite.

**Cost.** A start after a power cut takes about 3 s longer, by the count of its polls.
