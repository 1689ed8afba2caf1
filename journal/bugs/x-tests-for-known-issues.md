# Five known issues that had no test

Each was listed from reading the code, or from one run. All are still open, and no fix was tried.

| Issue | What its expected failure shows | Cause |
|---|---|---|
| A keyframe after a delta that every store has lost | 15.4 s late on virtual time, and 0.2 s if the delta is not lost: `test_a_keyframe_does_not_wait_at_all_for_a_lost_delta` | A relay fetches versions in order, and gives one up only after a stall. |
| Small experts | A host of 8 of 64 experts, of 0.3 GB in all, fetches 1.75 times its part: `test_a_host_of_small_experts_fetches_little_more_than_those` | A range holds several experts. |
| SIGTERM while Python starts | The predecessor's buffers stay: `test_so_does_one_that_is_stopped_while_python_starts` | No handler is in place yet. Only a launcher that blocks the signal before Python starts could help. |
| A lossy link without BBR | A delta that needs 5 s of 200 Mbit/s took 75.7 s with CUBIC, and 8.9 with BBR, one run each: `without_bbr_a_lossy_link_makes_a_delta_late.py` | CUBIC takes each loss for congestion. |
| `cryptography`'s binding | The pump can't be imported without it: `test_tls_works_with_only_what_cryptography_documents` | [A choice](../pump.md). |

**One that we could not show.** Four deltas of 12 s each were queued on a link of 0.5 Mbit/s. They were served in order, each within 3 s of the link's own time, in one run. So that row still has no test.
