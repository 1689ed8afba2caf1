# `status` and `wait` passed beside a lost log, though a worker reported it

**Found by** an independent test of the operator's tools, in two runs of two.

**How it showed.** Everything rebooted, and the servers came up without their data. `status` said that no promise was at risk, above a worker that said that the log had gone backwards. `wait` said "settled at version 0", and [`rotate retire` went on](x-gaps-in-trusting-a-key-again.md).

**Cause.** A worker that has restarted is `starting` and has version 0. While the log has no head, every check excused such a worker as one that waits for the first version.

**Fix.** One rule, `NodeReport.refuses_the_log`, serves all three commands. Such a worker puts `fresh` at risk, and is waited for.

**Test.** `test_no_key_is_retired_while_the_log_is_missing_too`. In the script that first showed it, all three now exit with 1.

**Cost.** A worker that starts with the folder of an earlier log fails `status` at once, where it did so after 90 s.
