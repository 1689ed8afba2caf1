# T44: a cold region's link idled, and one frozen worker held a piece up

**Found by** the audit's `cold_region`, and an independent test of [cold starts](../cold-region.md).

**How it showed.** A version that was published during a cold start took 34 s, where an ideal link needed 29.7. A worker that froze cost the others 13 s.

**Causes.** A relay fetched an old keyframe only after a worker had stalled for 5 s, in case a worker with the weights had yet to find it. And each relay drew a piece's seed by itself, so both could draw the same.

**Fix.** A waiting worker says if it has nothing. Once every worker that the cluster's file lists in the region has joined, and all that have joined say so, there is nobody to wait for.
And a piece's owner draws its seed from one half of the hosts, and the other relays from the other half.

**Tests.** `tests/simulation/test_cold_deadlines.py`, whose two were expected to fail, and `test_an_old_keyframe_is_fetched_at_once_only_if_no_worker_can_have_the_weights`.

**Cost.** A new field in `Waiting`. If both relays and all listed workers lose everything while an unlisted one serves, and that one is slow to find a relay, a keyframe crosses needlessly.

**Still open.** A region with no listed workers, or with one that is down, still waits for the stall.
There the promises conflict, since a relay can't tell a cold region from one whose serving worker has yet to find it. Fetching at once may break D20, by as many seconds of the link as that worker is late if the fetch is then given up.
Waiting moves the keyframe's end from 79 to 84 s, so it breaks B8 for a version that is published 49 to 54 s after the start, and takes three deltas' room from D15.
The 30 s come first, so the relay should fetch at once, and stop when a worker with weights joins. That was not built.

## What no fix can remove

The promises' ideal link carries each version once, so it excuses nothing for a region that has lost every copy. But the bytes have to cross again.
At the brief's ratio the keyframe needs 74.7 s, each usual delta after it about 1.6, and packet headers 5.5% more.

- With seven deltas that is 90.6 s, so D15's 90 s can't hold, even if starting and the last piece's way through the mesh took no time. They take about 3 s, which leaves room for five.
- A version that is published t seconds after the start can't be served before the keyframe has crossed, after 79 s or more. So it misses B8's 30 s if t is under 49.

The audit's `cold_region` has five deltas, and publishes after 10 to 70 s. So it is at the edge of D15, and breaks B8 for most seeds. We have not given it an excuse.

## The audit's runs

These are all the runs, before and after the fixes of T42 to T44. Each shared four cores with other clusters, and the last three stalled for 29 to 58 s in all.

| Code | Seed | `slow_relay` | `cold_region`: the last worker; the version published meanwhile | `small_tensors` |
|---|---|---|---|---|
| Before | 70101 | held | **92.9 s**; 25.0 s | **B17: 131,525 bytes, of 130,254 allowed** |
| Before | 153421 | held | **96.6 s; 67.5 s** | not run |
| After | 481516 | held | **96.2 s; 72.2 s** | held |
| After | 230842 | **B13: 1.45 copies** | **98.6 s; 60.9 s** | held |
| After | 907731 | **B13: 1.44 copies**, while starved | **97.0 s; 37.6 s** | held |

Both breaches of B13 were in the region whose relay [crawled both ways](t42-a-slow-relay-s-pieces.md). Nothing was changed for [small tensors](b17-small-tensors.md).
The cold region shows no gain here. Its starved workers started up to 5 s apart, and the relays wait for the last that is listed.
With seeds 70101 and 907731 the audit also reported D38, since `status` exited with 1 while no worker of the cold region served. That was not followed up.
