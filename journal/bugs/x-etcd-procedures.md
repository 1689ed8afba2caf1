# Two procedures for etcd went wrong off their usual path

Both were found by a tester of the operator's tools.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A member whose machine was off during a restore stopped the fleet when it booted. | The new etcd had the old one's names and token, and so its identity. The old member had the higher term, and imposed its log. | Each restore gives etcd a new token, so the others turn the old member away. | `test_a_member_that_missed_a_restore_cannot_bring_the_old_log_back` |
| Replacing a member looped for ever when it was run again after an interruption. | The new member had been added, and never started. | Such a member is removed before each `add`. | `test_replacing_a_member_can_be_run_again_after_an_interruption` |

**Cost.** A member that missed a restore must be added again by hand. On Kubernetes the operator has to edit the token, which has not been run.

**Trying to break it.** A reader ran both tests, and found no flaw. Without its fix, the second test loops until its time limit, with etcd saying "not enough started members".
