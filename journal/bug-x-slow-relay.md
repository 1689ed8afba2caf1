# One slow relay made its region late

**How it showed.** With one relay's NIC sending at a fifth of the link's rate, a delta of 19.5 s took 32 to 38 s. Found by a tester of slow nodes.

**Cause.** That relay downloaded its half at full speed. Its sibling fetched the same half again, and only after its own half and a stall.

**Fix.** A relay that gets its sibling's pieces, while most of its own have not reached the sibling after 2.5 s, owns nothing for 30 s. And what a relay holds and has not passed on, 5 s after it last
used the link, crosses for a waiting worker without the link first standing idle.

**Test.** `test_a_relay_that_cannot_pass_its_share_on_leaves_the_link_to_its_sibling`. A delta of 26 s was 18 s late there, and is now 2 s late.

**Still open (T14).** At a twentieth of the link's rate, the audit's `slow_relay` is in time, but three of its usual deltas cost the link 1.4 to 1.8 times their size. The slow relay does not always yield. We have not traced why, and the simulation does not show it.

**Cost.** While a relay yields, its half of each usual delta begins to cross 1.5 s late. A lying sibling can make it yield, and gains only the stall that it could cause anyway.

**Trying to break it.** A tester slowed each relay in turn. Deltas of 9.5 s took 16 to 17 s, and 1.4 to 1.6 copies, which is what is left of T14.
