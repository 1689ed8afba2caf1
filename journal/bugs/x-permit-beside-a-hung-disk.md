# Beside a member with a hung disk, a restart stopped the log, and `accept-loss` was ignored

**How it showed.** In an independent test of the operator's tools, C's disk hung while its etcd still answered, and B restarted. B waited for good.

**Cause.** Two members that run were taken to be about to elect a leader.

**Fix.** The message offers the permit, which now counts here too. B can't start unasked: the one whose disk hangs may alone have the last commit, if B's disk is old.

**Test.** `test_the_operator_can_pass_over_two_that_run_and_do_not_work`.

**Cost.** The log still stops until the operator acts, as with a third member that is down.
