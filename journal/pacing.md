# Where the link's pace comes from

**The problem.** After a rest, each BBR connection starts at the best rate that it has had, and together they overflow the router's queue. Our count of
the link's bytes hid this, since it left out what the router dropped. Counted at the stores, a delta was sent 1.1 to 1.3 times, and on the pump up to 1.8 times.

**A spike** with plain TCP sent 1.6 GB over 10 Gbit/s and 150 ms, with a queue of 25 ms. The least possible is 1.41 s.

| Connections | Seconds, once used | Resent |
|---|---|---|
| 1 with BBR and stock buffers; 64 of those | about 89; 5.5 to 7 | none; 10 to 14% |
| 1 with BBR and buffers of 128 MB | 2.7 | |
| 4 or 8 of those | 1.5 to 5.1 | 1 to 25% |
| 8, capped at 9.3 Gbit/s together; with 0.1% loss | 1.48; 1.7 | none |
| 8 with CUBIC, capped, with 0.01% loss | 39 to 66 | |

So a cap is needed, and a user should not have to know its size. We weighed these sources for it, and built only the last.

- The rate of the first keyframe. It may be the trainer's rate, and a relay that restarts has none.
- Each connection's own rate. Their shares are uneven, and their work is even.
- The relays add up the packets that arrive, and cap the stores once one reports congestion (`protocol/pacing.py`).

**What each step gained.** `benchmarks.link.delta --gbit-per-s 0.2 --pieces 70 --piece-bytes 470000`, with a queue of 25 ms, on a busy machine. The least possible is
1.62 s, with the news and the standing request. Each row is one run of four to six deltas, once the connections had been used and any cap was in force.

| | Seconds | Copies sent |
|---|---|---|
| The last release | 1.73 to 2.15 | 1.13 to 1.28 |
| The pump, with no cap (two runs) | 1.87 to 2.85 | 1.45 to 1.77 |
| Caps in proportion to what each store still owes (before the pump) | 1.81 to 2.30 | 1.06 |
| Equal work and equal caps, and the relays' counts taken at one moment | 1.68 to 1.70, and once 2.03 | 1.065 |
| BBR restarted at each standing request (two runs) | 1.69 to 1.76 | 1.065 |
| That with 0.1% loss; the last release with it | 1.83 to 2.02; 1.79 to 1.87 | 1.06; 1.11 to 1.28 |

**What failed.** Shares by what is owed count pieces that are already on their way, so they slowed every tail. Adding up rates that each relay had
timed at its own ticks was so noisy that one relay never saw a steady rate, and took the link from the other. We take the single slow delta for BBR's
probe of the round trip, every 10 s. The restart is meant to prevent that, but one case in 13 against none in 19 is weak evidence.

**What it costs.** With random loss the capped link was up to 0.15 s slower than the last release. The first delta or two after a relay's start are not capped.
A busy machine that drops packets sets the cap too low, and it takes up to nine versions to double. Links under 40 Mbit/s get no cap.

**At full size it is not shown.** 1.6 GB over 10 Gbit/s reached both relays in 3.2 to 3.6 s, with 1.14 copies, where the last release took 6.3 and 8.5 s. The aim is 1.8 s.
Three stores, two relays and the delay lines shared 8 cores of a busy machine. In a trace the link had finished after about 2 s, and the rest went on the copies between the relays.
Sending those from memory (`transfer/fresh.py`) gave the figures above, against 2.9 to 4.4 s without, which is within the noise. It needs a run on an idle machine.

## What an independent try found

**One relay could stop its region.** It had only to say that the link was congested and carried a byte a second. The other relay adopted that, and nothing
raised a cap while congestion was reported. An absurdly high count made a pace that the stores refused. Rates are now held between limits.

**An honest cap could stay far too low.** We sent a keyframe over 60 Mbit/s with a queue of 25 ms, raised the link to 800, and sent 399 MB. Each row is one run on a busy machine.

| | Seconds |
|---|---|
| The cap only rises by steps | 45.2 |
| It is lifted for 4 s after 5 s of waiting, once in ten minutes | 51.1, probably as the slow keyframe had used that up |
| The same in each transfer, and once a minute within one | 10.7 |

We kept the last. A transfer of over 5 s now overflows the router's queue for 4 s in each minute. We have not counted those resends.

**The slow links** of `benchmarks.link` ran once, at a load of 80 to 170 on 32 cores, and all were exact. At 200 Mbit/s a delta cost 1.06 to 1.07 copies. At 2 Mbit/s it cost 1.08 to 1.11,
and once 1.27. Three of those ten deltas began 5 s late. The benchmark freezes both relays for each publish, and in a rerun with logs both had given up their share for freezing twice in a row.
A second run at 2 Mbit/s gave 1.06 to 1.12, and 1.29 for its late delta. Before the pump, one run gave 1.10 to 1.11, and had a late delta too, which cost only 1.13.
A frozen store made a delta take 3.1 s, and a frozen relay 4.4, against 2.6 to 2.7 when they were killed.

Under a limit of 80 Mbit/s two relays took 75 to 91, but one alone took 42 to 54, where it once took 80. We think that pieces have become smaller, now that they end at layers,
while a limit allows one request for each 100 Mbit/s.

A relay may now also request as many pieces as fit in half a second of its limit, if it knows how large the largest is. A count alone would not do, since large pieces may follow tiny ones.
In seconds 2 to 5 of `benchmarks.link rate_limit`, a lone relay took 52, 50 and 46 Mbit/s before, and 69, 74 and 80 after, in alternate runs on a busy machine. Both reach 80 after that.
Two relays took 80 either way, and the audit's `link_limit` held.

**900 workers** ran once, on 32 cores whose host was busy. All were exact, with a median of 7.98 s and a worst of 9.15, where earlier runs had 7.40 to 7.97, and 8.17 to 8.48.
A link carried 1.082 times a delta towards its region and 1.154 both ways, against 1.076 and 1.130. A delta had crossed after 2.0 s, and took until 6.5 to spread.

## At full size

**The question.** On 8 cores the link has finished after 1.8 s, and the relays' copies to each other end up to 1.5 s later. Is that the code, or the want of cores?
Separate machines can't tell, as two of them exchange those bytes in 3 s at best. One idle machine of 32 cores can.

**It is mostly the code.** Each row is one run of `benchmarks.link.delta` there, without the delta on new connections. A relay spent 7 to 10 s of CPU on a delta, a third of it on first touches of a virtual machine's memory.

| | Files | Seconds | Copies sent |
|---|---|---|---|
| Before (d2aefb6) | in memory | 2.59, 3.23, 3.95 | 1.50, 1.36, 1.41 |
| | on disk | 3.04, 2.63, 3.61 | 1.14, 1.05, 1.05 |
| Writers name their files side by side, and other changes of that day | in memory | 2.66, 2.33, 2.90 | 1.50, 1.05, 1.05 |
| | on disk | 3.04, 2.26, 2.25 | 1.45, 1.53, 1.05 |
| That, and a sibling may owe 0.4 s of pieces, not 0.1 | in memory | 2.39, 2.58, 2.50 | 1.05 |
| That, with 1 GB kept in memory for it, not 256 MB | in memory | 2.48, 1.90, 2.61 | 1.40, 1.05, 1.05 |
| The 0.4 s, with 4 threads for checks and writes | on disk | 2.21, 2.22, 2.12 | 1.36, 1.29, 1.05 |
| With 8 | on disk | 2.08, 2.19, 2.06 | 1.50, 1.43, 1.42 |
| With the usual 32 | on disk | 2.22, 2.20, 2.19 | 1.05 |
| **Side by side, and a cap from a rate that swings** (two runs) | on disk | 2.24, 2.98, 2.48, 2.01, 2.10; 2.33, 2.18, 2.77 | 1.05 |

- **The shared disk was a wrong guess:** files in memory are no quicker. The number of threads doesn't matter either.
- **The extra copies were deltas with no cap.** One needed three ticks within 15% of each other, which an overflowing queue seldom gives. The mean of four ticks within a factor of two now serves too.
  All three runs since were capped from the second delta on. It costs about 0.1 s, since that mean is below the link's rate.
- **We left the deeper queue and the larger memory out.** Their gains are within the runs' spread. The first would let every worker queue more at a relay, and the second triples a relay's memory.
- **What is left.** A relay takes in about 550 pieces a second, and 1.8 s needs 750. The link's three connections get theirs first. With 0.1% loss a delta took 2.9 to 4.0 s, and we did not trace that.

**A first cap that is far too low.** In [the run of 141 GB](three-stores.md), the stores fed the keyframe slowly, and its bursts lost packets. That set a cap of 110 to 230 MB/s, where the path could carry about 500.
These are the first deltas' times-to-fleet on the same machines, one run each.

| | Seconds |
|---|---|
| As it was | 9.5, 8.6, 9.4, 8.1, 5.6, 6.2 |
| A store reports congestion only if it never ran out of pieces | 9.0, 9.0, 7.6, 5.8, 5.8, 5.6 |
| The cap rises fourfold every 0.6 s, not twofold every 5 | 8.4, 6.0, 5.4, 5.5, 6.6, 6.9 |

The keyframe set the cap under both. And in all three it was a trial that put it right: the quicker rises had gained 18% by then. But a trial began only after 5 s, so a delta usually ended before it had measured much.
So we kept neither. **The first trial now begins after 2 s, and counts both relays' rates.** A delta at a right cap has ended by then. In the next run, on other machines, the cap went from 110 to 490 MB/s within the first delta.

With no cap at all, noise crossed on separate machines in 6.5 to 8.2 s with 1.06 to 1.31 copies, against 6.9 to 7.3 s with 1.01 to 1.05. So the cap stays.

**Left open then.** A trial came in every delta that took over 5 s, even if the stores and not the cap were what was slow. Such a delta was sent 1.1 to 1.3 times. [Slow stores no longer cause one](bugs/t43-slow-stores-lifted-the-cap.md).

## The first delta

**The problem.** On new connections a delta of 1.6 GB took 3.8 to 4.0 s and 1.3 copies, and often the next one was unpaced too. We read each store's `TCP_INFO` every 20 ms.
Slow start took 1.4 s to reach the link's rate, and carried a fifth of the delta meanwhile. BBR then sent twice what the link carries for another 0.8 s, until the relays' pace came.

**The options.**

| | Why not, or what it gained |
|---|---|
| More connections | Each doubling of their number saves one round trip, so 2.5 s needs about 48. Not built. |
| A larger first window | It takes a route that root must set, and applies to every connection on that route. Not built. |
| Padding until the link is full, when a relay starts | That is about 560 MB, which is more than the resends that it would save. Not built. |
| Timing a burst's arrival | A shaper lets 4 ms through at once, and the burst must fit a queue of 25 ms. Not built. |
| **8 MiB of padding on each new connection** | The window doubles in each round trip, so the doublings that take most of the time carry few bytes. Six connections cost 50 MB once, and start at a quarter of the link's rate. BBR keeps its window through a rest. |
| **A ramp at each store until the pace comes** (`protocol/ramp.py`) | It bounds the overshoot, in a trial too. |

**The measurements** are scaled down, since 4 cores of a busy machine can't carry 10 Gbit/s: a link of 1 or 1.5 Gbit/s and 150 ms, 172 pieces that need as long on it as 1.6 GB do on 10, and the padding scaled alike.
The ramp then has as far to climb as at full size. The first row's slow start is three round trips shorter than at full size. Every byte was right. Headers alone cost 1.05 copies, and the padding is not counted: 8 MiB adds 0.03.

| The ramp's growth in a round trip, and what holds it | Padding, at full size | Seconds | Copies |
|---|---|---|---|
| No ramp | none | 2.79, 2.76, 2.78 | 1.48, 1.51, 1.49 |
| 1.5; a round trip that has grown by 5 to 8 ms, or loss | 4 MiB | 2.41, 2.41, 2.36 | 1.10 |
| 1.4; the same | 4 MiB | 2.46 to 2.51 | 1.09 |
| 1.3; the same | 8 MiB | 2.19 to 2.29 | 1.08 |
| 1.25; the same | 16 MiB | 1.85, 1.93 | 1.07 |
| 1.3; loss only | 8 MiB | 2.27, 2.24 | 1.13, 1.12 |
| **1.25; loss only, and held for a round trip** | **8 MiB** | **2.25, 2.29, 2.31** | **1.10, 1.105, 1.10** |

The ramp by itself, with no padding and on a link of 200 Mbit/s, took a first delta from 1.40 to 1.17 copies in the same 2.6 s. That was the variant that watches the round trip.

**What failed.**

- Watching the round trip was best while the cores were free. On starved ones the emulated link added 5 to 10 ms of jitter, the ramps took that for a queue, and deltas took 3 to 4.6 s.
  The old code was as slow in such minutes, so the comparison is weak. But a real link may have that jitter, and loss has no such false sign, so we gave up 0.02 copies for it.
- Holding the delivered rate while a delta's last bytes drained took the limit to nearly zero, and the next deltas took 4.5 and 5.9 s. The ramp now falls only while it has a backlog.
- The relays took their first pace from four ticks that were still rising, and could then measure no higher rate. It was a quarter too low, and later deltas took 2.06 s. They now wait 1 s before they impose it.
- Once, with 0.1% loss, a connection began a paced delta with a window of a few packets, and that delta took 2.8 s. We think that BBR was restarted while it had shrunk the window, and so forgot the old one.
  It is no longer restarted then. We did not reproduce that.

**What it costs, and what is left.**

- The first window is a guess at the link. At 1 Gbit/s with the full 8 MiB, the first delta took 2.2 to 2.3 s and 1.21 to 1.29 copies, and the padding another 50 MB.
- Behind a queue of 150 ms the first delta loses nothing, and so brings no pace. The second then cost 1.14 copies, and the third 1.05.
- With 0.1% loss, the first delta took 2.6 s and later ones 1.9 s, where the old code took 3.0 and 1.8.
- After rests of 3 s and 90 s, one run gave 1.74 and 1.76 s, at 1.05 copies. None of this has run at 10 Gbit/s.

## The design as built

After a rest the connections would together send far more than the link carries. So the relays measure the link between them, and once a store
reports congestion they give each busy connection an equal share of that rate as its *pace*. The pace rises again while nothing is lost.
It may have been measured at a bad time, so a relay that it has held back for 5 s on end lifts it for 4 s, and measures again.
A pace that has not yet been confirmed in that way is lifted after 2 s.

While a connection has no pace, the store *ramps* it up by a quarter in each round trip, and holds it at the delivered rate once packets are lost.
A store also warms each new connection up with padding, so that the first delta doesn't wait for TCP's slow start. Stores send a new piece on from memory, and read it from disk only for a slow subscriber.
