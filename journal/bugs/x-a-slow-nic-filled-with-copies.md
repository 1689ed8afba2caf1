# A worker's slow NIC filled with second copies

**Found by** running a simulated test [on other seeds](../relay-memory.md#tests-that-depend-on-their-seed). A worker whose NIC needs 1.2 s for a piece swapped 8.9 to 12.7 s after a long keyframe had crossed, where 10 are allowed. Five of eight seeds failed.

**Cause.** A source in the region was overdue after 1 s of silence. With that NIC every reply followed a longer silence, so the worker asked another source for the same piece, and the copy lengthened the queue.
Each piece arrived about twice, which filled a NIC that has twice the link's rate. We had suspected the join, but that had ended a minute earlier.

| Rule | Seconds beyond the ideal |
|---|---|
| A deadline of 1 s | 8.9 to 12.7, on 8 seeds |
| Three times the median silence of the last 16 replies, and at most `stall_s` | 1.9 to 2.4 on 35 seeds, and 9.4 on one |
| **The same, counted from the last reply to an earlier request** | 2.0 to 2.4, on 24 seeds, that one among them |

On the one seed, a burst of requests made the queue longer than the median had seen, and the copies then kept it so. A reply to an earlier request shows that the queue has yet to reach the later ones, as in TCP's RACK.

**Cost.** While most replies follow a silence of over a third of a second, a frozen peer is noticed later, by up to 4 s plus the replies that were ahead of it. Otherwise nothing changes.

**Tests.** `test_a_worker_s_slow_nic_is_not_filled_with_second_copies`, `test_a_source_may_be_silent_for_longer_if_most_replies_follow_a_silence` and `test_a_reply_that_is_queued_behind_earlier_ones_is_not_requested_again`.

## A keyframe that lost its turn

**Found by** trying the neighbouring tests on other seeds. On one of eight, a keyframe that needs 65 s was served after 113 s, because one relay fetched the next keyframe first.

**Cause.** Versions that were wanted while pending cross the link in order. A relay stops prefetching a committed keyframe some 50 ms before it awaits the rest, and a tick in that gap made the scheduler forget the version.

**Fix.** The scheduler remembers such a version for `stall_s`. The test is `test_a_version_keeps_its_turn_on_the_link_across_a_short_gap`.
