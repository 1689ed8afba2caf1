# One slow relay made its region late

**How it showed.** With one relay's NIC sending at a fifth of the link's rate, a delta of 19.5 s took 32 to 38 s. Found by a tester of slow nodes.

**Cause.** That relay downloaded its half at full speed. Its sibling fetched the same half again, and only after its own half and a stall.

**Fix.** A relay whose NIC has not sent what it downloaded 2.5 s ago *yields*: it owns nothing until it has been seen to send quickly (`protocol/yielding.py`). And what a relay holds and has not passed on, 5 s after it last
used the link, crosses for a waiting worker without the link first standing idle.

**Test.** `test_a_relay_that_cannot_pass_its_share_on_leaves_the_link_to_its_sibling`. A delta of 26 s was 18 s late there, and is now 2 s late.

**A NIC at a twentieth of the link's rate (T14)** still cost usual deltas 1.4 to 1.8 copies at first. A relay then judged itself by its sibling's announcements, which are late whichever of the two is slow.
So the sound relay yielded too, or neither did. And it yielded for only 30 s, which is less than a step. It now counts the bytes that the kernel has had acknowledged, and has no timer.
The tests are `test_a_relay_whose_nic_crawls_…` and `tests/protocol/test_yielding.py`.

**A relay that ran for 50 ms in every 2 s** was never taken for frozen, and deltas crossed up to 1.6 times. Found by the audit's `stutters`. A relay now also yields while its ticks are late twice in a row,
and the same case cost 1.06 copies (`test_a_relay_that_runs_only_in_bursts_…`).

A tester then found that a region's only relay yielded too, as it sends its only worker one copy and not two. A relay now yields only to one that it hears and trusts, and owes no more copies than it has workers.

**Left open then.** Under a link limit no relay yielded, so a slow one made a delta of 17 s take 36 to 42, at 1.8 copies. [That is fixed](t42-a-slow-relay-s-pieces.md).

In the first half of the audit's `slow_relay`, a NIC that crawls outwards held B13 with three seeds. One that crawls both ways broke it in two runs of four, with 1.3 copies. A tester saw 1.66 in the audit, and 1.8 with three relays.
Such a relay no longer hears its sibling, and downloads as if that were dead.

**Cost.** While a relay yields, its half of each usual delta begins to cross 1.5 s late, and that includes the first after it has recovered. If both yield, one version stalls. A relay reads each subscriber's count four times a second.

**Trying to break it.** A tester slowed each relay in turn. Deltas of 9.5 s took 16 to 17 s, and 1.4 to 1.6 copies, which was T14.

**Trying to break the yielding** found a relay that gave up its share with no sibling, and a sound one that did so for good after one freeze: nobody asked it for the pieces that it
read on waking. Those no longer count (`test_what_a_relay_reads_on_waking_…`).

That excused all that crossed within 5 s of any pause, so a slow relay that paused every 7 s never yielded: on virtual time a dense delta was 16 s late, and 11 s of the link were wasted. Only a pause of over 2.5 s,
after which a sibling may have taken over, now excuses anything that follows it. The same case is 2 to 3 s late (`test_short_pauses_do_not_hide_…`). A slow relay whose pauses are both that long and that frequent still keeps its share.

**A relay that was stopped for 4 s and ran for 1,** again and again, never had two late ticks in a row, and claimed pieces at each waking. A delta of 25 s took 33.5. Found by a tester of the link.
A relay that freezes for over 2.5 s a second time before it has run for 5 s now yields until it has. The same delta took 27 s (`test_a_relay_that_freezes_again_and_again_…`).
If both relays do that, a version waits for up to 5 s after the last freeze.

**A relay that had been slow for 20 s** was distrusted for two minutes, and went on downloading its share beside its sibling: 1.6 copies, and 40 s for a delta of 25, with every node sound. Found by the same tester.
Distrust is there so that stalls don't add up, so it now ends when the sibling is heard and no delta is left to fetch (`test_a_sibling_that_caused_stalls_…`). The cost is that a lying relay can cause a stall
or two after each such moment, and not only every two minutes. On virtual time the worst lag beside one was 14 s.
If the trainer publishes at full speed, a version is always pending and the two minutes remain, which is open under T14. Ending it then too would bring those 14 s again and again, where workers refuse at 15.

**Trying to break it again.** No sound relay yielded beside slow, frozen or killed workers, or a dead or restarting sibling. A relay that kept freezing for seconds, and one that had recovered, made dense deltas late. Both are fixed.
**The first dense delta after a relay turns slow** was often late, which [has since been traced and fixed](t42-a-slow-relay-s-pieces.md). Found by a tester of the link. With a NIC at a fifth of the link's rate, a delta that needs 21.4 s took 31 to 35 in 6 runs of 14,
and in 4 of 11 at 8a99d39, some of them short of CPU. With no fault it takes 22 to 23. The cause was not established then: the relay usually yields within 5 s, and putting back the old `has_backlog` or the old scheduler did not remove it.
`the_first_dense_delta_after_a_relay_turns_slow_is_often_late.py` makes one such run.
