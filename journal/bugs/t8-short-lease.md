# T8: a frozen relay outlasted a short lease

**How it showed.** With `lease_s = 2`, one frozen relay left workers up to 5 behind, so they refused. Found by the review of transfer.

**Cause.** A relay took over from its sibling once a heartbeat was 2.5 s late, whatever the lease.

**Fix.** That wait is at most half of the lease, down to 1 s.

**Leases under 2 s.** With the heartbeat's own 0.5 s, a takeover needs over 1.5 s, which is too long for a lease of 1 s. A shorter wait would take
any busy relay for frozen.

We also tried taking a sibling for down once it had been silent through two commits, which needs no heartbeat. With a lease of 1 s that noticed it after 0.7 to 1.0 s, and workers still fell
4 or 5 behind with three seeds in eight. Crossing the link and the region takes about half of that second, and a worker waits a whole one for a reply from the frozen relay. Every deadline would have to
shrink with the lease, to where a busy node looks frozen. We didn't keep it.

We then did shrink them: the tick, the relays' heartbeat and every deadline. This is the most that a worker fell behind, on virtual time, with a round trip of about 100 ms. At 4 it refuses.

| Lease | No fault | A relay is killed | Frozen | With the deadlines halved | Quartered |
|---|---|---|---|---|---|
| 2 s | | | 3, in 20 seeds | | |
| 1.5 s | 2 | 2 | 7 | 4 | |
| 1 s | 2 | 3 | 9 | 6 | 4 |
| 0.75 s | 6 | 9 | | | |

So shorter deadlines alone would take calling a relay dead after about 0.4 s of silence, and do nothing below 1 s. We didn't keep them, and refusing such a lease would only weaken the promise.

A reader of the documents saw that workers fall 4 behind only because we space commits by a third of the lease. With a floor of 0.8 s in `earliest_commit_s`, workers beside a frozen relay were at most 2 behind
under leases of 0.75, 1 and 1.5 s, on virtual time and in a few seeds each. A floor of 0.67 s left one 4 behind. Workers need no change, and must not count on a floor, since an older trainer has none.
The floor is `LEAST_INTERVAL_S`, and its test is `test_a_frozen_relay_is_replaced_within_a_lease_of_one_second`. Its cost is that no lease allows more than a version every 0.8 s.

**Leases under 1 s** still ran out for a moment, as a worker waited at least 0.3 s before it asked its other relay. It now waits only for what the lease leaves beyond 0.6 s. With eight seeds each, leases of 0.5 and 0.6 s
ran out in all runs before, and none from 0.5 to 1 s does now (`test_a_lease_of_half_a_second_outlasts_a_frozen_relay`). The cost is that under a lease of about 0.8 s or less, each worker asks all of its relays for most reads.

**A lease of 0.3 or 0.4 s** ran out now and then with no fault. It counted from the asking of one read to the answer of the next, as neither a worker's reads nor a relay's overlapped.
Now a worker asks a second question once its last is a third of a lease old, and a relay's hurried read doesn't wait for its periodic one. So a lease need only outlast one and a half reads.
`test_a_lease_of_0_3_s_never_runs_out_with_no_fault` was an expected failure, and passes. The cost is that each node has two reads out while reads are slow.

**That test passed by the luck of its seed.** We measured the greatest age of a worker's read, every 2 ms. A read takes up to 0.16 s in the simulation. Tracing each run that reached 0.3 s showed four causes.

| Change, with those above it | Runs in which the lease ran out | The greatest age, s |
|---|---|---|
| None, in the test's 2 s | 4 of 24 | 0.341 |
| The loop that asks the second question is woken by the first read. It had slept for 2 s after a worker's start. From here on, each run lasts 12 s. | 9 of 24 | 0.318 |
| Questions and hurried reads go out by the clock. A worker's two questions were often answered together, and a relay's hurried read waited for the one before it. | 3 of 24 | 0.307 |
| Under a lease of 0.6 s or less, every question is urgent, since a commit notification cancelled the urgent copy of one that waited its turn. And a store holds a read for a commit's confirmation for a twelfth of the lease at most, where a slow sync had held it for 0.18 s. | **0 of 32** | 0.263 |

A lease of 0.5 s beside a frozen relay now reaches an age of 0.34 s at most, against 0.44. The test runs four seeds.
The cost is that a relay may have six hurried reads out, a twelfth of a lease apart, and a worker four questions. Under the default lease, a relay overlaps them only once one has taken 1.25 s.

**What is impossible** is only a lease that is shorter than a read of the head takes.

**Test.** `test_a_frozen_relay_is_replaced_within_a_short_lease`.

**Cost.** Under a lease shorter than 5 s, a relay that is short of CPU is taken for frozen sooner, and its share may then cross twice. Not measured.

**Trying to break it.** On real processes with a lease of 2 s, a frozen relay cost no refusal in one run of 15 versions, where both workers refused before the fix.
The cost showed too: pausing a relay for 1.8 and 2.4 s in a transfer of 12 s made the link carry 1.30 and 1.18 times the delta, against 1.06 before.
A pause of 1.2 s cost nothing.

**A frozen store** still had 2.5 s whatever the lease. A tester of the link saw workers refuse in 4 of 6 freezes under a lease of 2 s. A store now has as long as a sibling, and 6 freezes cost no refusal
(`test_a_frozen_store_is_given_up_within_a_short_lease`). Under a lease shorter than 5 s, a store that is silent for that long is disconnected sooner, and what it was sending crosses again.

**Trying to break it again.** On real processes, freezes of a relay cost no refusal under leases of 1 and 2 s. Those of a store did, which is fixed. Under such leases workers still refuse for much of a dense delta that fills the link ([T30](t30-reads-on-a-full-link.md)), and one of 0.6 s often ran out on busy cores.
