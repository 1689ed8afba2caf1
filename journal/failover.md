# One node fails in mid-transfer

**Question.** With a store, a relay, an etcd member or a worker killed or frozen while a version is
on its way, does every other worker still have it within 30 s, and refuse no rollout?

All figures are from a 32-core Xeon (Sapphire Rapids) VM, with TLS on. Other work shared it
throughout, so the load average is given beside the times, and they are slower than a quiet run's.

## How the moment is chosen

A timer would strike too early or too late, and nobody would know. So the harness reads a NIC's
counters every 2 ms, and strikes when a set share of a delta has passed. It reads them again just
after, and asks an etcd follower whether the version is committed. A strike that came too late fails
the run's limits. The commit has no bytes to watch, so etcd's leader is struck when a store has 90%
of the version, about 0.3 s before the commit is due. That is not a strike *during* the transaction.

The victim stays down until every other worker has given a right answer from the new version. It is
then brought back, and must catch up before the next fault. "Killed" is `kill -9`, after which the
kernel resets the connections. "Frozen" is SIGSTOP, which leaves them open and silent.

## The result

`make bench-fleet PROFILE=standin ARGS="--faults --versions 4"` at 23c6f18, seed 4222591317: 2.8 GB,
deltas of 45 MB, one version for each row. It was run once.

| Victim | Struck at | How | Time-to-fleet, s | Refused | Link bytes | Caught up in, s | Load |
|---|---|---|---|---|---|---|---|
| none (three versions) | | | 7.0, 6.4, 11.6 | 0 | 1.08 | | 77, 58, 43 |
| store, receiving | 41% | frozen | 11.4 | 0 | 1.08 | 0.9 | 34 |
| | 42% | killed | 9.6 | 0 | 1.07 | 1.1 | 53 |
| store, feeding relays | 20% | frozen | 12.5 | 0 | 1.13 | 0.1 | 59 |
| | 20% | killed | 7.8 | 0 | 1.08 | 0.8 | 47 |
| relay, on the longest link | 31% | frozen | 9.4 | 0 | 1.25 | 0.6 | 36 |
| | 31% | killed | 7.1 | 0 | 1.17 | 2.0 | 28 |
| etcd's leader | 90% | frozen | 8.2 | 0 | 1.08 | 0.2 | 26 |
| | 90% | killed | 7.7 | 0 | 1.08 | 0.1 | 31 |
| worker | 40% | frozen | 7.6 | 0 | 1.07 | 1.5 | 37 |
| | 40% | killed | 7.4 | 0 | 1.07 | 47.7 | 28 |

Link bytes are the worst region's, both ways, as a multiple of the version. Of 59,728 rollouts none
was refused, failed or wrong, leaving out those that a worker could not answer while it was the victim.

- A freeze costs more than a kill: up to 3.5 s pass before a silent node is given up.
- A failed relay's pieces cross again if its sibling had not yet copied them. A frozen one cost 4 MB
  more on waking, which fits its finishing the requests that it had begun.
- A killed worker starts from the keyframe. That is within a joiner's 90 s.

## With streaming

The harness used to watch one store that it had named beforehand, and gave up if no relay happened to
draw on that one. It now watches every store, or both relays, and strikes the first to have moved enough.

`make bench-fleet ARGS="--scenario faults --size 560MB --changed 0.12 --link-mbit 200 --regions 1 --workers 2
--rest 3"` at 17ba061, seed 4024408098, once, on 4 cores: deltas of 21 MB, at a round trip of 150 ms. All ten
strikes came in mid-transfer, and no rollout was refused. Time-to-fleet with no fault was 2.7, 3.9 and 4.8 s.

| Victim | Frozen, s | Killed, s |
|---|---|---|
| store, receiving | 4.4 | 4.7 |
| store, feeding relays | 5.7 | 4.1 |
| relay | 6.6 | 4.0 |
| etcd's leader | 4.6 | 4.4 |
| worker | 5.8 | 4.7 |

- A relay whose store died used to leave its questions about the draft with that store until its next read
  of the head, up to 1.25 s later. It now reads at once. What that gains was not timed alone.
- **A freeze still costs up to 2.6 s more than a kill**, which is the 2.5 s for which a silent node is given
  the benefit of the doubt. That was left alone: starved relays already pass for frozen at 2.5 s, and each
  such mistake sends pieces over the link twice ([faults.md](faults.md#guarantee-7)).

## TLS, rule 7 and memory

| `make bench-fleet PROFILE=standin` | Link bytes | Time-to-fleet, s | Publisher's extra | Load |
|---|---|---|---|---|
| No TLS ([shaping.md](shaping.md)) | 1.082 | median 8.2, worst 8.9 | 3016 MB | |
| TLS, 5967530, 3 deltas | 1.081 | median 7.2, worst 7.5 | 3268 MB | 2 to 13 |
| Both changes below, the run above | 1.079 | median 7.0, worst 11.6 | 3020 MB | 43 to 77 |
| The same, 3561dc8, 8 deltas | 1.077 | median 8.2, worst 9.2 | 3003 MB | 33 to 132 |
| Limit | 1.1 | 30 | 3280 MB | |

Through all ten faults a worker peaked at 5842 MB (limit 6080), a store at 229 MB and a relay at
286 MB (limit 500).

**The publisher was 12 MB from its limit.** It handed each 11 MB piece of a keyframe whole to three
TLS connections, each of which made and kept buffers of that size. Bodies now go 256 KB at a time.

**A wrong guess: that the link's excess was retransmission.** Stores do retransmit, by several
percent on some connections, but the lost packets die in the queue before the link and never cross
it. Downwards every region carries 1.049 times the version, where headers alone are 1.046. All that
varies is acknowledgements: 0.010 to 0.030 upwards, and most on the shortest link. A link that lost
packets at its far end would be charged for them.

**Fewer requests at once help little.** Nothing but 48 MB bounded a relay's crossings; now
`link_width` does. Widths were compared with a throwaway script: stores and relays alone, `standin`'s
links, five 44 MB deltas cut into pieces of `standin`'s size. Times run from the return of `publish`
until both relays hold the version.

| Width | 40 ms region, s | 150 ms region, s | Link bytes, worst |
|---|---|---|---|
| 6 | 2.3 to 2.7 | 4.4 to 5.2 | 1.065 |
| 8 | 2.2 to 2.4 | 4.1 to 4.4 | 1.068 |
| 12 | 2.2 to 2.4 | 3.3 to 3.6 | 1.070 |
| **16** | 2.3 to 2.5 | 2.9 to 3.2 | 1.074 |
| 32 | 2.5 to 3.0 | 2.9 to 3.3 | 1.080 |

(The last two deltas at 16 met a load spike, took up to 4.1 s, and are left out of its times.)
Sixteen is the least that was not slower on the longest link. It gains 0.004 or less on the real
fleet, which is hardly more than noise. A window that follows the measured rate and round trip would
need no setting, and was not tried.

**Not explained:** one healthy version took 11.6 s. The farthest region's three workers finished within
5 ms of each other, with no extra bytes on the link, so they were waiting for the same late piece. In
the next run `ss` showed BBR pacing a connection as low as 0.23 Mbit/s, at which one piece takes 9 s.
That is the likely cause, but it was not caught in the act. Asking again for a straggler would cure it.

## Two seconds at most

Once a healthy version took 2 s, the 2.5 s of doubt were most of a failure's cost. Shortening them for everyone would bring back the starved relays that pass for frozen.
But a relay can see both reasons for which a sound node falls silent: a slow link, by its own downloads, and busy machines, by its own late ticks. So it now
waits 1 s, plus the link's queue, plus four times its worst lateness of the last 15 s, and never longer than before. Heartbeats between relays go four times a second.

A second delay hid behind that one. A worker whose question waited at the frozen relay heard of the commit only when it hedged, after 3.75 s. Hedging sooner would
cost reads over the link, and swamp relays that are merely late. So a worker that has pieces of the next version leaves a second question at the other relay, which waits its turn there.

`python -m benchmarks.fleet --size 700MB --regions 1 --scenario faults --seed 1`, once each, on a busy Zen 5. In the second run the link's queue still counted twice.

| Time-to-fleet, s | Frozen, before | after | Killed, before | after |
|---|---|---|---|---|
| No fault (median of three) | 2.11 | 2.36 | | |
| A store, receiving | 4.62 | 3.13 | 2.09 | 2.27 |
| A store, feeding relays | 4.18 | 2.94 | 2.40 | 2.59 |
| A relay | 5.21 | 3.16 | 2.74 | 2.57 |
| etcd's leader | 2.83 | 2.55 | 2.33 | 2.30 |

The two changes were not timed apart. etcd's election delays the commit by 1.2 to 1.4 s, most of which the link hides, so its timeouts were left alone.

**What it costs.** A relay that stands still for 1.3 s, beside one that runs smoothly behind a fast link, now loses its share until it is heard again. What both had requested meanwhile crosses twice.

**A third delay** showed in the simulation, where a frozen store cost 2.5 s. Its deadline runs from another store's announcement, which waited half a second for more pieces. A store now announces
as soon as the manifest is in, and the simulation's worst case is 1.8 s. With that, the same command on a new seed gave 2.08 s with no fault, 3.58 and 3.14 with a frozen store, 3.41 with a frozen relay,
2.83 and 2.78 with etcd's leader and a follower frozen, and at most 2.52 with any of them killed.

## An election and two dead stores

At 87270d0, cluster 6 of `make faults` with seed 1 broke `available` 13 times. It had passed twice on slightly earlier commits. The lease is 4 s there.

| Seconds | What happened |
|---|---|
| 0.0 | Two of the four workers asked for the last read that they got, going by when their leases ended. |
| 0.1 to 1.5 | A delta of a quarter of the weights crossed the links, and was committed. |
| 1.6 | etcd's leader was killed. |
| 2.5 | Two stores were killed. |
| 2.9 | etcd had a new leader, with no split vote. |
| 4.0 to 5.1 | Those two workers refused. |

It failed again at d2aefb6, and a second cluster, with no fault in force, refused within 1.5 s of it. So there were two causes.

**The clusters were starved.** That was CI's doing, and [its page](ci.md#the-campaign-had-too-few-cores) has it.

**A notification cost the worker its place in a read.** A store holds a read until the commit is confirmed, and sends the notification at that very moment. So the notification often
answered a question whose read was a few milliseconds behind it. The worker asked anew, and waited for the relay's next read. If an election held that one up, the lease had already run for a whole round more.

`tests/simulation/test_held_up_reads.py` holds up every read for 2 s, at 24 points between two reads, under a lease of 4 s. With a period of 0.33 s and a round trip of 0.11, no design that waits its turn can
do better than the election and two rounds. These are the oldest that any worker's read became, in seconds:

| A store needs, for a read | 0 s | 0.2 s | 0.35 s |
|---|---|---|---|
| The floor | 2.89 | 3.29 | 3.59 |
| Before | 3.40 | 4.12 | 4.38 |
| A relay begins a second read beside a slow one | 3.34 | 4.03 | |
| A timer makes a worker ask in a hurry at half its lease | 3.30 | 4.27 | |
| Both | 3.18 | 4.01 | |
| The worker asks again with the same nonce, and the relay answers by nonce | 2.88 | 3.77 | 3.72 |
| That, and both of the others | 2.88 | 3.69 | 3.70 |
| That, and a hurried question after an old answer | 2.95 | 4.01 | 4.06 |
| **The same, but a kept place comes before hurrying, and the relay keeps the nonce until the worker has asked again** | **2.92** | **3.29** | **3.58** |

Our first guess was that reads had to overlap. They gained a tenth of a second, and add load just when nodes are slow, so they were taken out again with the timer. A trace of the worst case showed the lost place at once.

A last store also gave the dead ones a head start of 0.15 s at every read. It now goes on as soon as they have refused. That was not timed by itself.
