# On separate machines

## Power loss, a lost machine and partitions

Killing a process leaves its page cache, so no test on one machine can show that we fsync.

**Set-up**, at 8419039. Sixteen virtual machines, configured by `weightrelay init`, with TLS: three that
each ran a store and an etcd member, a trainer, and three regions of two relays and two workers, behind
200 Mbit/s links with round trips of 40, 90 and 150 ms. 50 MB of weights, `cutoff_s = 6`, a keyframe
every 6 versions. The trainer, load, readers and auditor were those of `tests/faults/`, and the
checker read their merged histories, allowing each clock an error of 0.1 s.

| Fault | Seen |
|---|---|
| All three store machines lost power within about a second of `publish` returning, four times | Each time the head exported with the right hash, and a new trainer carried on with a delta. |
| One of them was destroyed just after `publish`, and never replaced | The same. Publishing and folding went on with two stores for the rest of the run. |
| One region was cut off for 37 s, past retention | Its workers refused after the cutoff, and came back by themselves. |
| Two regions could send but not receive for 17 s | The same. |

92 versions, 25,168 rollouts and 31 exports were checked, with **no violation**. Link bytes were not
counted here.

**Can this test fail?** We removed the `fsync` of files from the stores, published two versions, and cut the
power again. Their pieces came back damaged, and the export failed.

**Again, at fb05a30**, after the new codec and the stores' fixes, with links unshaped: two power cuts, a
machine destroyed, and a region cut off for 17 s. All 27 exports were right, and 96 versions and 12,047
rollouts broke no promise. Two of the six workers' histories were not collected before the machines
were released. Nothing is known of those two, and the checker reports them as not converged.

## 300 workers against 10

The aim is that 300 take at most 1.5 times as long as 10. In this first run **they took 1.52 times as
long: a narrow miss.** [The second](#again-with-290-joining-at-once) gave 1.46. Resampling the versions gives 1.36 to 1.59
(95%), so this one run can't tell it from 1.5.

**Set-up**, at e78d0cc, with `python -m benchmarks.machines` and seed 2033975714.

- 306 virtual machines (AMD EPYC): a trainer with 4 cores, three with 2 that each ran a store and an
  etcd member, two relays with 2, and 300 workers with one. TLS, and the default settings.
- 1/200 of the job: 700 MB, 3% changed, so deltas of 8.0 MB in 44 pieces, one every 9 s. The link had
  50 Mbit/s and a round trip of 90 ms. NICs had 125 Mbit/s, or 500 at the trainer and the stores.
  Control traffic was shaped too. Cores don't scale that far, so this tests the network, not the codec.
- The first keyframe spread before the limits were set. We ran 300 workers, then took machines away to
  leave 100, then 10. The first five deltas and the four after each change are left out below.
- A client on each worker's machine sent about 19 short rollouts a second, and no long ones. A time
  runs from the call of `publish` to the first answer from that version, so it is up to 50 ms late.
  Clocks differed by up to 78 ms. They were corrected to a relay's, within 2 ms for workers and
  46 ms for the trainer.
- Traffic went through tunnels that use the machines' own cores, in packets of up to 60 kB. Such
  machines can differ in speed by a factor of two. On a smaller cluster with the same limits, plain
  TCP got 47 Mbit/s of the link and 124 of a NIC.

| Workers | 10 | 100 | 300 |
|---|---|---|---|
| Versions | 16 | 10 | 16 |
| **Time-to-fleet**, median; worst | **2.26**; 2.74 s | **2.86**; 3.20 s | **3.44**; 4.82 s |
| Each worker, median; 99th percentile | 2.21; 2.74 s | 2.47; 3.04 s | 2.90; 4.41 s |
| The first worker, median | 2.16 s | 2.24 s | 2.61 s |
| Median by rows from the relay | 2.21 | 2.40, 2.46, 2.53 | 2.74, 2.85, 2.89, 2.98 |
| Copies from the busier relay, median; worst | 2.5; 2.8 | 2.5; 3.0 | 2.8; **4.3** |
| Copies over the link, headers not counted | 1.00 | 1.00 | 1.00 |
| Requests over the link, each version | 73 | 74 | 71 |
| The busier relay's CPU, each version | 0.7 s | 0.8 s | 1.0 s |

Over the whole run, 1.8 million rollouts were answered, and none was wrong. After version 1, none was
refused. Each worker's whole buffer was also hashed, apart from the system's own hashes, at every
version in the table; all 10,159 such checks in the run matched the trainer's.

**Where the extra 1.2 s goes.** Depth costs only 0.08 s a row.

| | |
|---|---|
| The top rows are later than all of 10 workers | 0.5 s |
| The three rows beneath them | 0.2 s |
| The last of 300 is later than the typical one in the lowest row | 0.4 s |

News of the commit was no later (0.75 s against 0.80). But pieces reached the relays later: after 2 s
they had 81% of a delta, against 97%. We don't know why. A relay sends 2.5 copies through a NIC 2.5
times as fast as the link, so whatever else it sends may delay its own requests. But 300 also ran
first, while relays may still have been learning the link, and the shaping may be less exact with
so many machines. The five deltas left out at the start took 3.6 s at the median.

**Relay copies passed 4** in two healthy versions of the 16, and in four after faults, at worst 4.5.
Up to 24 workers were drawing on a relay, where the rows account for 16. A relay's help has been
rationed more tightly since, which this run doesn't test.

| Fault | Time-to-fleet for the others |
|---|---|
| At 300, three workers of the top rows frozen in turn, 0 to 0.9 s into a version | 3.2, 4.1 and 4.2 s |
| 200 of the 300 machines destroyed at once | 8.9 s, then 3.6 |
| 90 of the remaining 100 likewise | 2.9 s at worst |

**The simulator** (`make bench-fanout ARGS="check REPORT"`) gives 2.6, 2.8 and 3.0 s: off by +18%, -3%
and -12%. It has 300 take 1.14 times as long as 10, so it understates what size costs.

An earlier cluster, at f1ce72c, took 2.35 s with 10 workers and 2.68 s with 30, over 8 versions each.

## Again, with 290 joining at once

At e013f7c, with seed 1694447657: after news of commits, early requests, and spares that race. The same
machines, limits and clients, and a version every 8.5 to 9.1 s. This time 10 workers ran first. Then
290 empty ones were started within 4 s, and in the end their machines were destroyed.

**300 took 1.46 times as long as 10** (3.14 s against 2.16 s, over both spells with 10). That meets the
aim, but again too narrowly to be sure of: resampling gives 1.37 to 1.56. It is one run.

| Workers | 10, before | The same 10, while 290 join | 300 | 10, after |
|---|---|---|---|---|
| Versions | 5 to 11 | 12 to 33 | 34 to 45 | 50 to 58 |
| **Time-to-fleet**, median; worst | **2.18**; 2.52 s | **2.35**; 4.66 s | **3.14**; 5.85 s | **2.11**; 2.41 s |
| Each worker, median; 99th percentile | 2.15; 2.52 s | 2.31; 4.59 s | 2.65; 3.24 s | 2.00; 2.41 s |
| Median by rows from the relay | 2.15 | 2.31 | 2.43, 2.56, 2.64, 2.75 | 2.00 |
| Copies from the busier relay, median; worst | 2.5; 2.5 | 2.5; **9.9** | 2.5; 3.2 | 2.5; 2.5 |
| Copies over the link, in every version | 1.00 | 1.00 | 1.00 | 1.00 |
| Requests over the link, each version | 93 to 95 | 89 to 94 | 92 to 94 | 94 to 97 |

The 5.85 s was version 34, published just after the last joiners began to serve. The other eleven took
at most 3.42 s, with 2.5 copies each. Left out are versions 2 to 4 (13.4, 5.0 and 2.8 s), when the first
keyframe was still spreading or the limits had just been set, and 46 to 49, when the machines were
destroyed: those took the 10 at most 2.67 s. Requests over the link don't grow with the fleet, but
there are 20 more than in the first run; we didn't look for why.

746,000 rollouts were answered and none was wrong, and all 5,095 whole buffers matched the trainer's.
Workers refused rollouts until they had a version, and none after their first buffer was hashed.

**Joining** took 164 s at the median, 96 s at best and 188 s at worst, where a keyframe takes a NIC
30 s. All 290 took the weights from peers, and nothing more crossed the link. The 10 current workers
were 0.2 s later than usual, but for one version.

**A relay passed 4 copies in three of those 22 versions: a miss, and not fixed.** The 10 current
workers drew their usual share, so the excess went to joiners.

| Version | Copies | What was happening |
|---|---|---|
| 22 | 9.9, and 4.7 from the other relay | Version 21 had just been folded. This is the one that took 4.66 s. |
| 32 and 33 | 4.7 and 5.9 | The last 71 joiners were fetching the deltas that bring them level. |

The likely cause of the first, from the timing and the code alone: a new keyframe tells every joiner at
the same moment to bring what it has level (`worker/building/joiner` at 334e68c), and each then wants ten old deltas.
These count against the version in which they were sent, although they are copies of older ones.

**The simulator** gives 2.4 s for 10 and 2.9 s for 300: off by +13 to +16%, and -6%. It has no joiners.

A rehearsal on unfinished code (seed 3848350359) took 2.00 s with 4 workers and 2.41 s with 20. Its 16
joiners took 85 to 103 s, and a relay sent 3.3 copies at worst.

## Packet loss

The 2.8 GB stand-in on 20 virtual machines (AMD EPYC), at b612de7 with seed 1851510588: three regions of two
relays and three workers, links of 200 Mbit/s with round trips of 40, 90 and 150 ms, NICs of 500 Mbit/s (2,000 at
the trainer and the stores), and packets of 1,500 bytes. Each worker had one core, and the trainer four. A version
came every 15 s. It is one run, whose conditions we changed as it went.

| Loss | The hosts' default | Versions | Time-to-fleet: median; worst | Each worker: p50; p99 |
|---|---|---|---|---|
| none | BBR | 6 | 2.94; 3.42 s | 2.30; 3.42 s |
| 0.1% each way on the links | BBR | 16, of which 13 beside a keyframe | **3.67; 4.62 s** | 2.59; 4.58 s |
| the same | CUBIC, at the stores | 9 | **153; 213 s** | 54; 213 s |
| the same, with the fix | CUBIC | 4, beside a keyframe | 3.60; 4.24 s | 2.87; 4.24 s |
| and 0.1% of all that relays and workers send | CUBIC | 6, beside a keyframe | 3.41; 3.98 s | 2.44; 3.98 s |

All 112,000 answers and 382 buffers were right. A delta alone cost a link 1.05 times its size, with TLS, IP and
TCP headers and idle traffic, by the relays' kernels; packets that were lost on the way are not in that count.

**CUBIC was the finding.** Every machine that we had measured on happened to default to BBR, and most that a lab
has won't. With this loss the 150 ms link carried about 12 Mbit/s of its 200, which is less than the trainer made.
Two regions fell behind and refused 31% of all rollouts, until we changed it.

- More connections would have done at 200 Mbit/s, where about 50 are needed by Mathis's formula. At 10 Gbit/s it
  would be thousands, so we didn't try.
- **Nodes now ask for BBR on the sockets that they listen on**, whatever the host's default. Without root that
  works only where BBR is allowed, which `doctor` checks and `deploy/systemd/sysctl.conf` arranges.

The same spell showed that `weightrelay log` flattered a fleet that was far behind: 108 s for the version that
took 213. Relays stopped timing a version after eight more. They now go on for 64.

## 900 workers

At 049bf51, with seed 3653856074. [The figures](trees-measured.md#the-whole-fleet-on-separate-machines) are in the
benchmarks. The healthy median was 3.8 s, against an aim of 5. **A region that had been cut off missed the 30 s**, which we have
since mended, and shown with [one region of 300](#one-region-again).

**Set-up.** 911 virtual machines (AMD EPYC), which can differ in speed by a factor of two.

- A trainer with 8 cores; three machines with 4, each a store and a member of etcd; six relays with 2; and 900 workers
  with one core and 4 GiB. The workers were in no file, and joined by `--region`. TLS throughout.
- 1/100 of the job: 1.4 GB, which fills 83% of a worker's machine. Each region's relays shared 100 Mbit/s, with a round
  trip of 40, 90 or 150 ms. NICs had 250 Mbit/s, or 1,000 at the trainer and the stores. Traffic went through tunnels
  that use the machines' own cores, in packets of up to 60 kB.
- A version every 10 s, with `pin_limit_s` and `drain_s` a ninth of their defaults. A keyframe was folded every 10
  versions, and four of those were sent, so one was crossing during most of the run.
- On each worker's machine a client sent 18 short rollouts a second and one long one of up to 8 s at a time, and hashed
  the whole buffer at each version. 1% of the long ones were cut short.
- The first keyframe spread before the limits were set: 69 s for the median worker, and 94 s for the last. The tunnels of
  four machines were reported silent for part of that.

A rehearsal with 84 workers (5cb2f9c, seed 486801060) had a median of 2.8 s, and put the cost of one machine for
each worker within reach. Eleven times the workers took 1.36 times as long.

**Faults**, each on top of the last. A machine took up to 20 s to be destroyed, so we can place those only by their effects.

| Version | | |
|---|---|---|
| 24 to 39 | 15 workers and their clients frozen | They refused from their first request on waking. Two requests that the freeze caught timed out. |
| 27 | A relay destroyed, after it had crossed 40% of the version | 6.4 s |
| 31 | A store and its member of etcd destroyed | 5.2 s, of which `publish` took 1.1 |
| 44 to 50 | The farthest region cut off for about 67 s | Its 300 workers all began to refuse within 0.2 s of each other, 15 s after the cut. |

### The miss: a region comes back slowly

Its relays read the log again, and 35 s later its workers had the seven versions that they had missed. By then they were
three behind again, and those took 20 s more. So they refused, on and off, for 54 s, and the first three versions after the
link's return took 48, 38 and 28 s. That is within the 90 s that [we promise](../docs/guarantees.md#6-within-30-seconds) a
reconnected worker, but the backlog is only 110 MB, or 9 s of the link. The rehearsal, five behind, took 14 s.

The relays' counters and the code suggested two causes.

1. The link ran at about 40% of its rate for the first 20 s, with no keyframe on it. A lane's window may start
   from where the outage left it, and `relay/prefetch.py` takes one version at a time.
2. Version 51 was folded meanwhile. A relay prefetches only the deltas after the newest keyframe, so it turned to that
   keyframe, which no worker wanted. What was left of the chain crossed only as workers asked, a few pieces at a time,
   through five rows and 150 ms. The last piece of version 51 crossed 46 s after its `publish`.

**We mended the second.** A relay now skips to a keyframe only when its workers would, which is when the chain is gone or
outweighs it (`wanted_after`, in `protocol/catchup.py`). One run of each:

| Seven versions missed, and a fold just after | Before | After |
|---|---|---|
| `make bench-fleet ARGS="--scenario cut-off --regions 1 --size 700MB --rest 3"`, Xeon, side by side: until all serve | 21.5 s | 16.0 s |
| On separate machines, 300 workers before and **200** after (67ce259): refusing after the link's return | 54 s | 26 s |
| The next three versions there | 48, 38, 28 s | 21.5, 11.5, 4.0 s |

The second run had all its stores and only that region's workers, so it is not quite the same test. Its link carried the
backlog at about 60% of its rate, so the first cause was still there. [backlog.md](backlog.md) carries on from here.

At a version every 90 s the same outage is one version, and an outage of seven would meet a fold a third of the time.

### One region, again

At 7490d4e, with seed 3595798584, after [the order of the backlog](backlog.md) was changed. The same machines, limits and load,
but only the farthest region had workers: 300. It was cut off for 67 s, and a store was destroyed meanwhile. One run.

| Version | 2, 3 | 11, 12, 13: just after the heal | 14 to 17, beside a keyframe |
|---|---|---|---|
| Time-to-fleet | 4.7, 4.9 s | 23.4, 13.4, 6.0 s | 3.2 to 4.9 s |

All 300 had the head of the moment of the heal within 27 s of it. None of 636,564 answers or 3,000 buffers was wrong, and none was more
than 3 behind. A relay sent 2.5 copies of the first delta.

That is within the 30 s, but **no quicker than the run of 200**, so the new order gained nothing that we can show here. The relays'
counters say why. The link now carried the backlog at about its full rate, from 4 s after the heal to 13. But no worker asked for any
of it until 12 s, and then the relays' NICs were full for 11 s more, sending about 3.2 copies.
[The simulation found a cause](bugs.md#a-ring-across-two-relays) for the idle part.

### Also seen

- Version 2 was the slowest healthy one, and a relay sent 5.7 copies of it. Its slowest worker was on one of the four
  machines whose tunnels had been silent.
- The paused workers' 16 old deltas came down from the relays, since peers keep only the last few: 18.5 copies' worth in
  one step. It cost the others under a second.
- With a region's relays out of reach, `status` showed 0 workers there, since it knows of them only through those relays. It now says `unknown`.
  It does say that the region is being cut off.
- `weightrelay log` agreed with the clients to within 0.15 s, while all its relays were there.
