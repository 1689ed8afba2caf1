# A region that starts cold

**Problem.** A region's relays and workers may all start together, with nothing, beside a running cluster. With 40 workers at `fleet900`'s ratios that once took 357 s, where the
keyframe needs 75. The keyframe crossed about twice, and each sound relay said that the other was not passing on its share. The goal is 1.3 times the keyframe's time, and one crossing.

`python -m benchmarks.cold` shows it on real processes: 28 MB, a link of 2 Mbit/s, NICs of 5, two deltas before the start, and more during it. Every run below that ended was exact.
Each figure is one run, on a shared machine whose load was 20 to 140.

## The roofline

| | Seconds |
|---|---|
| The keyframe on the link | 74.7 |
| Two older deltas, and one that is published meanwhile | 4.4 |
| Packet headers | 4.2 |
| Starting Python, reading the head and the manifests | 2 to 5 |
| One stall, after which a relay believes that no worker has the weights | 5 |
| The last piece's way through the mesh | 4 to 8 |

The first three are 1.12 times the keyframe's time. All six are 1.26 to 1.36.

## The causes

1. **Workers that waited for the link counted as stalled.** The relay unchoked them as the first piece came, and more in each round. Its NIC carries only 2.5 times the link's rate,
   and seeding already took 2. So its sibling got a small share of that NIC, stalled, and crossed for everything.
2. **A compacted keyframe had no seeds**, so only unchoking could spread it.
3. **The old deltas crossed after the trainer's keyframe.** A chain crosses by position, but a delta has 16 positions for each range, and a keyframe about 8. So the deltas of the
   second half came last, and each worker's eight open spans waited for them.

## What each change gained

| A delta every 30 s | Workers | Last served, s | Copies over the link | A relay's copies |
|---|---|---|---|---|
| Before | 10 | 116 | 1.01 | 3.0 |
| Before | 40 | 163 | 1.58 | 4.4 |
| Pieces are seeded among the waiting workers, and hidden from the others for 5 to 8 s. A stall for such a piece unchokes nobody. | 10 | 125 | 1.01 | 2.4 |
| And three times as many open spans, which hid cause 3 | 10 | 105 | 1.00 | 1.9 |
| And one seed from each relay, not two from the owner | 10 | 103 | 1.00 | 1.5 |
| The same | 40 | 132 | 1.12 | 2.6 |

| A delta every 90 s | Workers | Last served, s | Copies over the link | A relay's copies |
|---|---|---|---|---|
| Before | 10 | 129 | 1.19 | 3.5 |
| Before, with a compacted keyframe | 10 | 112 | 1.00 | 3.1 |
| As in the first table's last row, with a compacted keyframe | 10 | 97 | 1.00 | 1.4 |
| Deltas cross first, and the usual number of spans is open | 40 | 102 | 1.00 | 1.7 |
| Deltas cross first, and three times as many are | 100 | over 146 | about 1.5 when it was stopped | |
| **Pieces are hidden for 15 s, and up to 45 while more come** | 100 | 106 | 1.00 | 1.7 |
| That, with three times as many open spans | 100 | 110 | 1.00 | 1.7 |
| **As it is now**, three runs | 10 | 97.6, 97.6, 97.9 | 1.00 | 1.5 |
| The same with 140 MB | 10 | 97.9 | 1.00 | 1.6 |
| As it is now | 100 | 103.9 | 1.00 | 1.6 |

**So the keyframe crosses once, and the time is 1.31 times its own with 10 workers, and 1.39 to 1.41 with 100. The goal of 1.3 is missed.**
A piece needs 10 s or more to reach 100 workers, which is why 8 s of hiding were too few. More open spans gain nothing once the deltas come first, so they were not kept.

With seven deltas ahead of it, the keyframe stalled at both relays, and some of it crossed twice. Deltas now count as progress for a keyframe that waits behind them.
That was checked with two deltas on real processes, and with five on virtual time.

On full cores it is worse. With seven runs and 900 workers on one machine of 32 cores, 100 workers took 128 and 143 s, at 1.08 and 1.01 copies, and 10 took 104 and 107 s.

**We kept the first stall**, which is 0.07 of the ratio. A relay that has just started can't tell a cold region from one whose serving workers have yet to find it,
and a mistake would send a whole keyframe to a region that has the weights.

**Cost.** In a cold region of several workers, one that reaches no peer gets each piece up to 45 s late, and so does everyone if both of a piece's seeds withhold it.
`test_cold_region.py` holds a worker with no peer, one that withholds, and three deaths to 30 s after the link has finished. The audit has `cold_region`.

## A crowd beside a few that serve

The goal is 90 s for 290 beside 10, and a NIC needs 33. Nothing above changes this case, since the relays hold the keyframe.

| | Last served, s |
|---|---|
| 190 beside 7 | 70.5 |
| 290 beside 10, at a load of 100 | 91.1 |
| 290 beside 10, at a load of 7 to 70. A delta reached the 10 in 8.5 s meanwhile. | 81.4 |
| 190 beside 7, if a relay with a backlog unchokes no new worker | 89.0 |
| 145 beside 5 at a load of 140: as it is; with that rule | 114; over 120 |

The relays' NICs are full for most of such a run, though they supply 2% of the pieces, and a relay may give up its share of a delta. The rule against that left them as full, so it was dropped.
**A wrong guess** was that latecomers find the early workers full, and form islands. In a model of the joins, letting a full worker evict a caller left the graph no better connected. In the last row's runs
nearly every worker went about 40 s with no answer from either relay. We take that for starved cores, and have not shown it. With 900 workers on 32 cores, a run of 290 ended with a relay that did not answer.

A joiner spent 26% of its Python time on asking whether a span has a better start, and 15% in `Scheduler.available`. That now remembers its answers between changes. Its gain alone was not measured.

## Where `fleet900`'s time and bytes go

We looked at one region of 30, and removed nothing. A version took 3.7 s there, of which 1.9 passed before it had crossed, 1.0 in the mesh, and 0.7 until the next rollout.

**Time.** A worker uses 0.7% of a core at rest, rollouts included, and about 0.12 s more for a version. With 37 workers on a core that predicts 6 s, so 900 measure the CPU.
Of that CPU 49% is the interpreter, 22% the kernel, 8% TLS and signatures, and 8% decoding and hashing. The profile is flat: the largest parts are sending a message (9% of the Python),
the fetcher's tick (6%) and rollouts (6%).

**Bytes.** The worst delta cost 1.118. This is a capture of the link for one delta of 0.33 MB, and the 14 s round it:

| | Packets | Bytes |
|---|---|---|
| Full packets to the region, of which 4.4% is headers | 227 | 343,639 |
| Others to the region: ends of pieces, announcements, reads of the head | 72 | 13,213 |
| Acknowledgements from it | 191 | 12,618 |
| Others from it: mostly reads of the head, and heartbeats | 44 | 7,015 |

An idle link carries about 16,000 of those bytes in that time. Headers and an acknowledgement for every second packet are 1.07 already. There were 191 to 225 acknowledgements,
where [an earlier capture](link.md#where-the-bytes-go-on-2-mbits) had 133, which is 0.012 to 0.018 of the ratio. We don't know why, and three ways to thin them failed then.

## What an independent try found

Four workers and two relays started cold behind 20 Mbit/s, with one fault 8 s later and a new version after it. Each case ran once, on a busy machine, and every worker's bytes were right.
The chain was 48 to 53 MB, since it grew from case to case.

| Fault | All serve after | Over the link |
|---|---|---|
| None | 26.6 s | 48 MB |
| A relay is killed, emptied or frozen | 26.8, 25.9, 28.3 s | 50, 49, 52 MB |
| Both relays restart | 37.5 s | 54 MB |
| A store is frozen | 28.6 s | 52 MB |
| The link is cut for 4 s | 33.6 s | 54 MB |
| Every worker restarts | 33.4 s | 53 MB |
| A worker is frozen | 37.2 s | 50 MB |

So one frozen worker cost the others about 10 s, probably because a relay shows a piece to nobody else for 15 s. That is within a new worker's 90 s, but over the 3 s that one bad peer may cost. It is not fixed.

A rotten chunk was repaired within 2.6 s, also when one peer had the same rot and the other was frozen, and when every worker had it.

## Two faults that were left open

Both have [since been fixed](bugs/t44-cold-region.md). This is how they stood.

**A version that is published meanwhile can miss its 30 s.** The audit once saw 34.3 s, where an ideal link needed 29.7. In the simulator the link is busy for 80.1 s, finishes after 85.8, and the last worker serves 0.3 s later.
So the time is lost before the link begins, in the first stall. B8 allows a tenth of the link's time beyond the bytes, and that stall, the packet headers and Python's start together take more.
A version is late if the ideal link would finish it just within the 30 s. One that is published a little earlier is excused. The stall stays, for the reason above.

**A frozen worker can cost the others over 10 s.** Each relay draws a piece's seed by itself, so both may draw the frozen one, for up to 10 s after it last spoke. That piece is then hidden from the others for 15 s or more.
With four workers, freezes after 30, 60 and 75 s cost 0, 5 and 0 s. The test forces that draw, which costs 13 s. The two relays could draw from different halves of the waiting workers, which we have not built.

## The design as built

If no worker or relay of a region has the weights, the relays fetch the newest keyframe. They begin once every listed worker says that it has nothing, or else after a stall. The deltas after it cross first, since no span can be finished without them.
Each relay announces each piece to one of the workers that are waiting. Those all take the spans in the same order, so a piece spreads while the next one crosses.

The link is then the slowest part, and workers stall though their peers are sound. So for 15 s, and up to 45 while more pieces come, a relay shows a piece to nobody else, and a stall for it gets no help.

If the stores compact a newer keyframe meanwhile, the workers keep to the one that is crossing. The relays make the newer one from it afterwards.
