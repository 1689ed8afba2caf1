# L26 (K3): members of etcd that are resumed from snapshots of their memory lose commits

**How it showed.** A review of the documents named it. It was not run on virtual machines. There are two cases.

**The stores run on, and etcd is resumed.** Any two stores notice, since one of them has seen each commit. But [the last store](../last-store.md) believed members that answered on old connections, and a snapshot keeps those.
It can only have been taken since the store last heard from that member, or TCP's numbers would not fit. So a member that was unheard for over 15 s now counts as restarted, and the store waits for a second one.
What is left needs a snapshot, a commit and the resumption within those 15 s, with that store away, and then both other stores down.

The test is `test_a_member_that_was_long_unheard_may_have_been_resumed`, which failed before.
The cost is that with two stores down, the third refuses once it has been paused or cut off for 15 s, until one of them returns. We took 15 s since it is the default lease, after which workers refuse anyway.

**A whole server is resumed, with its store.** No fix exists that keeps D4. Take two runs, in each of which B is cut off, A then dies for good, and B comes back:

1. C was paused as B was cut off, and wakes as B returns. Nothing was committed.
2. C's memory was saved as B was cut off. It made a commit with A, and is resumed from the snapshot as B returns.

B and C have the same memory, disks, clocks and messages in both. In the first, D4 says that they must publish, and so they do in the second.
They could wait for A after every pause or cut, as they do [after a restart](l26-old-disk-votes.md). But then one dead server and one short cut would stop the fleet until an operator came, to guard against something that only an operator does.
Nor would it help if all three are resumed. Relays and workers that saw the commit still refuse such a log. This case is listed under the limits.

## Why the last 15 s stay open

They were closed later, at the price that this section names: see [lone-store](../lone-store.md).

Take two runs. In each, stores A and B die at time T, and store S has been unable to hear from them for the 10 s before, as has the trainer from S.

1. Nothing is committed.
2. The members' memory is saved just after they have answered S. The trainer commits through A and B, and the members are resumed before S asks again.

S sends and gets the same bytes in both, TCP's too, at the same times by its own clock. So it does the same in both. If it signs reads in the first, it signs an old head in the second.
The only store that is never fooled therefore signs nothing once it is alone, whatever etcd says. Then the loss of two stores stops every worker within `lease_s`, where D14 has a worker serve on through one store.
That is a common fault against one that takes an operator's forbidden act and three failures within seconds, so we left it, as a known issue and not as a limit.

| What else we weighed | Why it is no fix |
|---|---|
| A shorter time than 15 s | The second run fits between any two questions. And each election or starved second would again stop the last store, which is [the bug that the tethers mended](../last-store.md). |
| A counter that S writes through each member | A snapshot taken after the last write has it. |
| The members' clocks, by TCP's timestamps or a lease's TTL | A hypervisor may move a resumed machine's clocks on, and a proxy has timestamps of its own. |
| Asking the relays | Those that saw the commit refuse the old head already. The others know no more than S. |

The expected failure is `test_a_member_that_was_resumed_from_a_recent_snapshot_is_noticed`. It and the test beside it give the store the same answers, and ask opposite things of it.
