# Fan-out: how a version spreads through a region

Two relays can't send 300 copies, so workers pass pieces on. We chose striped trees
(`protocol/fanout` at 334e68c).

The commands below are those of that commit. `benchmarks/alternatives/striped_trees.py` runs them.

## The design, and what was turned down on paper

| Question | Chosen | Turned down |
|---|---|---|
| Who knows the members? | Each relay seats whoever polls it for the head. The two relays need not agree, and nothing crosses the link. | A roster in etcd: 900 leases over the links. Ranks by hash: one joiner shifts everyone's parents. |
| What shape? | Rows of four, as the nodes of a tree. A seat keeps its feeders as the fleet grows. | Rotating one order for each stripe, which depends on the fleet's size. |
| Push or pull? | Pull, through: a feeder fetches what it is asked for. A pinned or lagging worker then holds up nobody. | Push, which needs a way to repair as well. |
| When to leave a feeder? | After a second of waiting, if a spare has *had the piece for half a second*. | A timeout: while streaming, the piece may not exist yet. Asking two at once: doubles the traffic just when it is slow. |
| Where do joiners get the weights? | From current workers' buffers, coded on demand. | The relay's keyframe: 15 joiners a step would be 1.4 TB from two relays. |

Wrong at first: any worker that had waited could turn to a relay and stay for 20 s. Low rows rightly
wait that long, so a relay sent 5.7 copies under churn. Its help is now rationed, asked for last, and
good for one version.

## Racing, and a ration that holds

The first rule *moved* a stripe on a spare's offer, and so needed ways to undo a false one: passing over,
going back, growing wary, doubling its patience. Now the spare is asked **as well**, for that one piece,
and the stripe stays with whoever delivers. All four went.

| Question | Chosen | Turned down |
|---|---|---|
| When does a relay lend? | Two stripes of a version, old versions included. | Also whenever it is idle: a slow fleet leaves it idle. Four stripes: 4.13 copies in one version of seven, as stripes are uneven. |
| Who asks it? | One with no spare that says "not yet". If one does, the trouble is above, and is mended there. | Anyone after three rounds, which low rows rightly wait. |
| And beyond the ration? | A worker to which nothing has come for 11 s, or 6 s if its spares are silent too. | Never: no relay can tell a slow fleet from a worker among liars, and the 30 s comes first. |
| Who watches a piece that only a peer asked for? | That peer. | Its feeder too, which made more offers to no purpose. |

So the 4 copies hold by construction unless a worker is starved for that long. [fleet900.md](fleet900.md)
has the real runs. The simulator has the new rule and reads its times from `protocol/fanout` at 334e68c, but
**the tables below are from the old one**, and from deltas of 17 pieces. With 7 pieces and four loans,
ten seeds of fleet900's 300 workers took 6.3 s at the median, no fault added more than 0.7 s to that, and
no relay passed 3.91 copies. That is a second slower than before, probably for the larger pieces.

## The comparison

Striped trees beat one tree when a peer fails or the region is large. They are not the quickest: an
ideal tracker is quicker in simulation when NICs are the limit, and libtorrent is 3 times quicker or
more in real runs. At 140 GB, coding hides the differences between healthy designs.

All of it ran on a shared 32-core Xeon (Sapphire Rapids), whose load average was 60 to 190.

### Simulated

`make bench-fanout` follows every piece through the encoder, stores, link, relays and workers. Flows
share each NIC equally, each request costs time on one event loop, and workers poll for the head.
Machines differ in speed by 5%, and pieces in size by 40%. It uses the real seating, and a copy of
the rule of `worker/fanout/stripe` at 334e68c. It leaves out TCP's losses and ramp, TLS handshakes, disks, hedged polls
and joiners: churn only kills.

- **One tree** is our code with rows of one, and two below each.
- **The tracker** is like Owl's, and flattered: it knows who is free, answers in 1 µs, and never
  fails. As a route of our relays it would need 300 x 1,045 x 0.24 ms = 75 s for a version of 140 GB.
- A fault strikes a worker of the top row when it has 30% of the version. A slow one sends at a
  tenth of its rate. A withholding one offers pieces and sends none. Churn kills 5% in mid-transfer.

Seconds until the last healthy worker swaps, in one region 150 ms away, with seed 51816 at 6e97a89.
Copies and requests are those of the busiest node when all is well.

**140 GB**: 1,045 pieces. Encoding and applying take 11.7 s each, and the slowest of 300 machines
13.5 s. One run each.

| Workers | Design | Healthy | Dead | Frozen | Slow | Withholding | Churn | Relay's copies (worst) | Worker's copies | Requests: relay, worker |
|---|---|---|---|---|---|---|---|---|---|---|
| 10 | relays only | 20.3 |  |  |  |  |  | 5.5 | 0.0 | 5,753, 0 |
| 10 | one tree | 12.7 | 12.4 | 13.3 | 12.7 | 13.3 | 12.7 | 2.7 (2.7) | 2.0 | 2,855, 2,104 |
| 10 | striped trees | 12.7 | 12.4 | 12.6 | 12.7 | 12.7 | 12.6 | 2.8 (2.8) | 0.8 | 2,978, 786 |
| 10 | tracker | 12.3 | 12.3 | 12.3 | 12.3 | 12.3 | 12.3 | 2.1 (2.2) | 1.5 | 2,198, 1,511 |
| 300 | relays only | 393 |  |  |  |  |  | 151 | 0.0 | 157,423, 0 |
| 300 | one tree | 14.0 | 16.3 | 18.9 | 14.0 | 20.0 | 14.0 | 2.7 (6.0) | 2.0 | 2,842, 2,176 |
| 300 | striped trees | 14.0 | 14.0 | 14.0 | 14.0 | 14.0 | 14.0 | 2.8 (2.8) | 1.5 | 3,014, 1,760 |
| 300 | tracker | 14.2 | 14.2 | 14.2 | 14.2 | 14.2 | 14.2 | 2.5 (2.5) | 1.8 | 2,615, 1,852 |
| 1,250 | relays only | 1,624 |  |  |  |  |  | 627 | 0.0 | 654,273, 0 |
| 1,250 | one tree | 14.5 | 16.3 | 20.2 | 14.5 | 22.1 | 14.6 | 2.7 (6.0) | 2.0 | 2,831, 2,190 |
| 1,250 | striped trees | 14.3 | 14.1 | 14.9 | 14.4 | 14.3 | 14.3 | 2.7 (2.7) | 1.5 | 2,863, 1,767 |
| 1,250 | tracker | 14.5 | 14.5 | 14.5 | 14.5 | 14.5 | 14.5 | 2.5 (2.5) | 2.1 | 2,611, 2,129 |

**fleet900**: 28 MB in 17 pieces, on NICs of 5 Mbit/s, with polls shaped too. The median of 5 seeds,
which differ by about a second.

| Workers | Design | Healthy | Dead | Frozen | Slow | Withholding | Churn | Relay's copies (worst) | Worker's copies | Requests: relay, worker |
|---|---|---|---|---|---|---|---|---|---|---|
| 10 | relays only | 4.4 |  |  |  |  |  | 5.7 | 0.0 | 99, 0 |
| 10 | one tree | 3.1 | 3.5 | 4.1 | 4.1 | 4.0 | 3.1 | 2.6 (3.7) | 2.0 | 49, 38 |
| 10 | striped trees | 3.0 | 3.0 | 3.7 | 3.7 | 3.6 | 3.0 | 2.6 (3.2) | 0.9 | 61, 24 |
| 10 | tracker | 2.9 | 2.9 | 2.9 | 3.2 | 3.0 | 2.9 | 2.6 (2.6) | 2.2 | 45, 38 |
| 300 | relays only | 91 |  |  |  |  |  | 154 | 0.0 | 2,709, 0 |
| 300 | one tree | 4.7 | 5.7 | 6.8 | 7.3 | 7.1 | 5.1 | 3.1 (6.9) | 2.8 | 55, 58 |
| 300 | striped trees | 5.8 | 5.2 | 5.3 | 6.2 | 5.8 | 5.8 | 3.9 (4.0) | 4.1 | 97, 122 |
| 300 | tracker | 3.6 | 3.6 | 3.6 | 4.0 | 3.7 | 3.6 | 2.6 (2.6) | 4.2 | 45, 73 |
| 1,250 | relays only | 398 |  |  |  |  |  | 639 | 0.0 | 11,259, 0 |
| 1,250 | one tree | 17.3 | 17.0 | 17.3 | 18.6 | 18.2 | 17.6 | 9.7 (10.3) | 5.0 | 3,242, 153 |
| 1,250 | striped trees | 10.5 | 11.3 | 11.5 | 12.4 | 11.5 | 11.5 | 3.7 (3.8) | 2.5 | 6,523, 174 |
| 1,250 | tracker | 8.6 | 8.6 | 8.6 | 8.6 | 8.6 | 8.9 | 2.6 (2.6) | 5.7 | 45, 98 |

With so few pieces, each hop's storing and forwarding shows: 300 workers take 1.9 times as long as
10, against 1.1 times at 140 GB. At 1,250, polls fill most of a relay's small NIC.

**Thirty seeds** of striped trees at fleet900, with the rule as of ed461aa: the median is 5.2 s, and
no fault adds more than 1.9 s. A relay sends 3.3 copies in the median. It sent **more than 4** in 1
healthy run of 30, and in 2 to 8 of 30 with each fault, 4.9 at worst.

### The shape of the rows

Ten of the 24 shapes that were tried, all healthy:

| Width, top, below | fleet900: 10 | 300 | 1,250 | 140 GB: 300 | There: relay's copies, worker's |
|---|---|---|---|---|---|
| 4, 2, 3 (ours) | 3.0 | 5.8 | 10.5 | 14.0 | 2.8, 1.5 |
| 4, 2, 2 | 3.0 | 5.5 | 11.0 | 14.0 | 2.7, 1.3 |
| 4, 2, 4 | 3.0 | 5.8 | 10.3 | 14.0 | 2.8, 1.8 |
| 4, 1, 3 | 2.7 | 4.2 | 11.5 | 14.0 | 1.5, 1.5 |
| 2, 2, 3 | 2.9 | 6.0 | 11.6 | 14.0 | 2.7, 2.0 |
| 2, 1, 2 | 2.7 | 4.2 | 10.9 | 14.0 | 1.5, 1.5 |
| 8, 2, 3 | 2.8 | 5.7 | 11.3 | 14.0 | 2.7, 1.3 |
| 8, 1, 4 | 2.8 | 4.6 | 11.1 | 14.0 | 1.5, 1.4 |
| 1, 2, 2 | 3.1 | 4.7 | 17.3 | 14.0 | 2.7, 2.0 |
| 1, 2, 4 | 3.6 | 7.0 | 17.2 | 17.5 | 4.7, 5.2 |

Width and the number of rows below matter little. One top row saves the relay a copy, and up to
1.6 s, so we first meant to take it. But then the top row has no spare peers. Under the first rule
for leaving a feeder, a slow or withholding top seat cost 4 s with one top row and 0.9 s with two.

### What the simulator found

| Seen | Cause | Now |
|---|---|---|
| 140 GB took 34 s | 8,354 pieces, each costing a relay's loop 4 ms | pieces of 8 spans |
| Healthy workers moved to the relay; a real fault then cost 5 to 10 s | waits added up over a long stream, and a relay offered what it had only just got | prompt answers don't count, offers must have rested, relays come last |
| A withholding peer cost up to 9 s, and a slow one 13 s | its offer drew workers from a sound feeder, which was never asked again | it is asked again |

Our first guess at the rule, to move to the next node up that has the piece, sent whole subtrees to
the relay: 60 copies and 39 s in a healthy fleet900.

### Real runs, and libtorrent

`make bench-fanout ARGS="real --versions 3"`: one region in kernel namespaces, with NICs of 32 Mbit/s
and deltas of 2 MB, which take a NIC 0.5 s. Every worker's bytes are compared. Copies are counted on
the NIC, with headers and control traffic. Medians of 3.

| Workers | | Time-to-fleet | Relay's copies | Worker's copies | Load |
|---|---|---|---|---|---|
| 10 | striped trees | 2.4 s | 3.6 | 1.6 | 95 |
| 10 | one tree | 2.5 s | 3.5 | 1.8 | 68 |
| 10 | libtorrent | **0.77 s** | 1.5 | 1.4 | 61 |
| 100, at 1a50aad; at ed461aa | striped trees | 4.5; 4.5 s | 4.5; 4.0 | 3.0; 3.0 | 180; 80 |
| 100, likewise | one tree | 7.3; 6.4 s | 8.8; 8.1 | 4.4; 4.7 | 120; 81 |
| 100, likewise | libtorrent | **1.1; 0.91 s** | 1.7; 1.7 | 2.0; 1.7 | 125; 60 |

Nothing failed in these runs, so copies above about 2.6 are probably workers leaving feeders that
were only busy, as in simulation. That hurts one tree most, as each such move costs a whole copy.

libtorrent 2.1.1 has a head start. Its clock starts with the delta on both relays, metadata on every
worker and all connections open, and it neither encrypts nor decodes. Ours starts at `publish`. But
that isn't the whole gap. It moves blocks of 16 kB where we move
pieces of 120 kB, and the 2.5 copies that our relays send by design take their NICs 1.3 s.

It had no choking, 10 ms ticks, plain TCP and about four neighbours, the best of five settings at 100
workers (0.9 to 1.1 s). What we checked of its limits:

- It can't start before the last piece is coded: it refuses to make a torrent that lacks a hash, and
  the torrent's name depends on them all. At 140 GB its time would come after the encoder's 12 s.
- Each torrent needs connections of its own. When the seeds' were not opened ahead, they came 1 s
  late, and 10 workers took 1.7 s. That would weigh on a stream of many small torrents.

We did not try its TLS, its handling of bad peers, or NICs of 25 Gbps.

## 10,000 workers

### Costs

`make bench-fanout ARGS=calibrate` reads the CPU time of real nodes' event loops, with TLS, on 2 GB of
weights. One run, at load 143. An earlier one on 600 MB gave twice the cost for each byte fetched.

| | Each request | Each MB |
|---|---|---|
| A worker fetches a piece, and hands it to its threads | 1.51 ms | 2.66 ms |
| A worker serves one | 0.15 ms | 1.21 ms |
| A relay fetches one | 2.18 ms | 2.19 ms |
| A relay serves one | 0.56 ms | 1.11 ms |
| A relay answers a poll, among 625 pollers | 0.24 ms | |

A store is taken to cost what a relay does. Time spent waiting for the GIL is not counted.

### How far off it is

`make bench-fanout ARGS="check FILE..."` simulates what each result file ran. Without files, it takes
all of `results/`.

| Real run | Workers | Real | Simulated | Off by |
|---|---|---|---|---|
| Striped trees, above | 10; 100 | 2.4; 4.5 | 2.0; 3.5 | -14%; -21% |
| One tree, above | 10; 100 | 2.5; 6.4 | 2.5; 3.2 | +2%; -50% |
| fleet900, one region, three runs | 8 | 3.6 to 3.9 | 3.0 | -18 to -23% |
| the same, two runs | 40; 48 | 3.8; 4.1 | 4.2; 4.2 | +10%; +1% |
| the same, with churn and its joiners | 150 | 7.8 | 5.5 | -29% |
| [Separate machines](separate-machines.md), 700 MB | 10; 100; 300 | 2.2; 2.8; 3.4 | 2.6; 2.8; 3.0 | +18%; -3%; -12% |
| the same again, with [today's simulator](#again-with-news-and-early-requests) | 10; 300; 10 | 2.15; 3.12; 2.09 | 2.43; 2.94; 2.41 | +13%; -6%; +16% |

So for our design it is mostly too quick, by up to 29%. All but the last two were short of cores,
and in all of them NICs were the limit. None checks the case where loops are, as at 140 GB. Nor can it show the
storms of TLS handshakes that real relays have met once their answers came late.

### What gives way

140 GB, 8 regions with round trips of 40 to 150 ms, 2 relays in each. Regions meet only at the stores,
so in all but one run only the farthest has workers. The last three columns are the seconds for
which the busiest loop of each role works.

| Workers in a region | Time-to-fleet | Store | Relay | Worker |
|---|---|---|---|---|
| 10 | 13.6 | 12.3 | 10.7 | 7.9 |
| 300 | 14.0 | 12.3 | 11.1 | 9.7 |
| 1,250 | 14.0 | 12.3 | 12.3 | 9.9 |
| **1,250 in each of the 8: 10,000** | **15.0** | 12.3 | 14.0 | 10.2 |
| 2,500 | 14.6 | 12.3 | 13.8 | 9.9 |
| 5,000 | 18.0 | 12.3 | 18.4 | 10.2 |
| 10,000 | 63.1 | 12.3 | 63.7 | 13.7 |
| 1,250, with 4 relays | 14.1 | 12.9 | 13.3 | 9.9 |
| 1,250, with loops that cost nothing | 13.9 | | | |
| 1,250, in 16 regions | 20.2 | 19.7 | 13.4 | 9.9 |
| 300, with pieces an eighth as large | 38.5 | 38.5 | 36.7 | 24.0 |

At 10,000 workers the slowest machine's applying (14.6 s) is still the limit, but only just. No NIC or
link is busy for as much as 2 s. **Event loops give way first**, and both kinds are near it:

- **The stores', as regions are added.** Each sends a third of a copy to every region, so they pass
  the workers at about 9 regions.
- **The relays', as a region grows.** Each poller takes 0.24 ms every 1.25 s, beside 10.7 s of pieces.
  They draw level with the workers at 2,500 in a region, and at 10,000 do little but answer polls.

Faster coding would gain little: below about 12 s, these loops set the time at any size.

On this busy machine, all of `make bench-fanout` took about 100 minutes of CPU, and its longest run 17.

### Again, with news and early requests

The simulator now does as relays do: it passes on a draft or a commit at once, with no read over the
link, and asks for pieces two round trips before the store has them. Spares race, as above. The costs
were measured afresh at e363553, on two idle virtual machines (4 cores, AMD EPYC). The first's are used.

| | Each request, ms | Each MB, ms | On the second machine |
|---|---|---|---|
| A worker fetches a piece | 1.66 | 2.11 | 1.61, 2.52 |
| A worker serves one | 0.11 | 1.12 | 0.11, 1.15 |
| A relay fetches one | 2.70 | 3.47 | 2.77, 3.55 |
| A relay serves one | 0.46 | 1.34 | 0.51, 1.69 |
| A relay answers a poll | 0.26 | | 0.25 |

A piece of 1.4 MB costs a relay 45% more to fetch than before. Both the code and the processor differ,
and we don't know which is the cause. The Xeon, at load 116, gave 5.6 ms and 2.9 ms.

Against the second run on separate machines it is within 16%. But it has 300 take 1.2 times as long as
10, where they took 1.46 times, so **it still understates what size costs**.

Cases of `simulate --only growth`, with seed 51816, at e013f7c. Seconds, as in the last table:

| Workers in a region | Time-to-fleet | Store | Relay | Worker |
|---|---|---|---|---|
| 10 | 14.7 | 14.7 | 13.6 | 7.0 |
| 300 | 14.9 | 15.0 | 14.1 | 8.6 |
| 1,250 | 16.0 | 15.6 | 15.5 | 8.8 |
| **1,250 in each of the 8: 10,000** | **18.5** | 15.6 | 18.5 | 10.1 |
| 2,500 | 18.9 | 15.6 | 18.8 | 8.8 |
| 1,250, with 4 relays | 17.7 | 16.3 | 17.3 | 9.5 |
| 1,250, with loops that cost nothing | 13.9 | | | |
| 1,250, in 3 regions | 16.9 | 11.5 | 16.5 | 10.4 |
| 1,250, in 16 regions | 24.2 | 23.8 | 16.8 | 8.8 |

That is worse than the 15.0 s above. News and early requests save tenths of a second, and the dearer
pieces cost seconds. **At 10,000 workers the relays' event loops give way first**: the slowest is busy for the
whole 18.5 s, most of it with pieces, while the slowest worker applies for 14.6 s and no NIC or link
works for 2 s. More relays don't help, as each still takes in a whole copy and feeds two rows. The
stores' loops come next, and lead in a smaller fleet or with more regions; but their costs are only
taken to be a relay's. No real run checks a case in which loops are the limit.

We have no new figures for 5,000 or 10,000 in one region: the whole study was given up after 17
minutes, with one case still running, and only the cases above were run again.
