# Where the time goes

## The question

**At 141 GB, what is each kind of machine doing while a delta is on its way: computing, sending, waiting for its disk, or waiting for others? And why are the last ones last?**

[The earlier runs](three-stores.md) recorded when each phase ended, and each node's processor time for the whole delta. They did not record what a machine did within a phase.
One machine of 32 cores can't answer this, since it can't hold the weights four times, and its nodes would share one disk and the same cores. The weights need 16 trainers and 12 hosts of 32 GiB,
so the smallest cluster is 33 machines of 8 cores, with three of one core for etcd. Nine deltas fit a store's disk without a compaction.

**The answer: the five servers are the bottleneck, and the hosts wait for them nine tenths of the time.** The median delta took 10.5 s, which is 1.7 times what plain TCP needed on these machines and 6.8 times what a real link of 10 Gbit/s needs.
Every byte and tag was right, and no rollout was refused.

## The method

The product is that of cd62d906, before packs and patches. This is one run of nine deltas, 15 s apart, with seed 1245476114:

`python -m benchmarks.machines.large plan full --flat --deltas 9 --no-until-compacted --every-s 15 --bare-rounds 4 ...`, then `run` and `report`, whose key `phases` has the table.

The machines are shared EPYC VMs with AVX2, taken as they came. Earlier runs chose the quickest 33 of 38, and took 6.7 and 9.2 s. The link has a round trip of 150 ms, and each store may send it a third of 10 Gbit/s.
The weights are [flat](three-stores.md#what-is-not-real-in-it), so a delta has its real 1.65 GB in 1,153 pieces, but the keyframe has 2.1 GB and not 94. There is one region with one replica of 12 hosts, so no host has a peer.

Each machine reads the kernel's counters every 0.1 s, and each interval gets the first of these states that fits it:

| State | What was measured |
|---|---|
| Computing | At least half of the cores' time was not idle, or the node's event loop was over 90% busy. Time in the kernel counts, and so does time that the hypervisor gave to other tenants. |
| On disk | A thread of the node was in an uninterruptible wait. |
| Sending | A socket held over 64 KiB that its receiver had not acknowledged. |
| Waiting | None of those. The machine had nothing to do until more bytes came. |

The sampling is part of what it measures. A sample took 22 ms on a machine with thousands of sockets, and starved a rehearsal whose eleven members shared a few cores, so the interval is now an option. We did not time it on the run's machines.
Even at 22 ms it would be 3% of their cores, which is all the kernel time that the hosts show.

## The limit

| | Seconds | How it was counted |
|---|---|---|
| **Time-to-fleet**: median; best; worst | **10.5**; 9.0; 11.2 | From the first rank's call until a rollout is answered from the version |
| The limit of these machines | **6.2** | The same bytes in plain TCP over all of a delta's hops at once, with no TLS, disk or coding: 6.2, 6.2 and 5.8 s |
| Each hop alone in plain TCP | 3.9; 3.9; 3.2; 1.2 | Trainers to stores; the link; relay to relay; relays to hosts |
| The limit of the hardware that the brief names | **1.55** | 1.65 GB at 10 Gbit/s take 1.32 s, and the news, the request and the first byte each cross once in 75 ms. |

## The phases

Times are medians over the nine deltas, in seconds since the call. The phases overlap, since pieces are forwarded as they are coded. The shares cover each machine's time from the call until it had finished, or 90% of the machines had.

| Phase | Machines | Half | 90% | Last | Computing | Sending | On disk | Waiting | Cores: user; kernel; stolen | Event loop busy |
|---|---|---|---|---|---|---|---|---|---|---|
| A rank has coded its shard | 16 | 1.37 | 2.15 | **4.34** | **88%** | 4% | 0% | 8% | 59; 8; 8% | not measured |
| A store has written all of it | 3 | 6.47 | 8.53 | 8.53 | **70%** | 14% | 9% | 7% | 12; 30; 10% | 31% |
| A relay has every piece | 2 | 9.53 | 9.57 | 9.57 | 36% | **41%** | 0% | 23%, for the link | 12; 27; 2% | 40% |
| A host has its pieces | 12 | 9.08 | 9.29 | 9.32 | 5% | 1% | 0% | **94%**, for the relays | 13; 3; 1% | 10% |
| A host has swapped | 12 | 10.09 | 10.20 | 10.52 | 9% | 1% | 0% | **91%** | 15; 3; 1% | 10% |

`publish` returned after 6.7 s, when two stores had everything. The first piece crossed the link after 0.7 s, and the last after 9.2 s.

A single piece took 0.05 s from crossing the link to reaching its host, and the slowest 1% took 0.32 to 0.74 s. Those are 10,377 pieces, timed from the nodes' logs. The rollouts' own latency was not recorded.

## Why the last ones were last

| Phase | The last machine | Why |
|---|---|---|
| Coding, with a tail of 2.2 s | The same rank, 9 times of 9 | Its machine was slower. Other tenants took 51% of its cores' time, against 8% for all ranks together. It had the same work. |
| Storing, 2.1 s after the second store | The same store, 9 times of 9 | Its machine was slower, with 24% stolen. The commit did not wait for it. |
| The relays, with no tail | Either one | Each waits for the other's half. |
| The hosts' pieces, with no tail | Five different hosts | They waited for the last pieces to cross. |
| The swap, with a tail of 0.3 s | The same host, 8 times of 9 | It computed for 17% of the time where the others did for 9%, with little stolen. We did not find out whether its processor was slower. |

## What follows

1. **The servers were busy, so they need less to do.** A store's process spent 16 processor seconds on a delta, and a relay's 17.5, which is about 10 s for each GB. Their machines spent 27 and 30 s, with the tunnels that carry these machines' traffic.
   Over twice as much of that was in the kernel as in user code. The event loops alone took 2.4 and 3.9 s, so even with real NICs a relay could not finish in 3 s. Packs, and relays that serve from memory, remove that work.
2. **The link ends 2.7 s after the second store has everything,** and was in use for 8.4 s where plain TCP needs 3.9 s. The stores' uploads and the link share the same machines' network. We can't tell from this run how much of that gap the slow store caused.
3. **The swap takes 0.8 to 1.2 s after a host's last piece.** That is the second pass over the whole buffer, and the wait for the slowest host. It would be a third of the goal of 3 s, and patches take it off the critical path.
4. **One slow rank sets the end of the coding.** No other rank has its weights, so its work can't be moved or repeated. Only a cheaper pass or a quicker machine helps.

The first keyframe crossed the link 1.56 times in this run, and was served after 57 s. That is a cold region, and we did not trace it.

## Again, with packs

**Did packs, and relays that serve from memory, remove the servers' bottleneck at 141 GB?** The cluster is the same, and eleven deltas fill a store's disk.

**The servers now keep up with plain TCP on these machines, and a slow rank and a slow network set the time.** This is one run at 7c4aeee5, with seed 1213860585, and with `tcp_wmem` and `tcp_rmem` raised to 128 MiB.
The median delta took 9.2 s (8.2 to 13.5), which is 1.11 times the 8.3 s of plain TCP over all hops at once (7.7, 8.3 and 11.4 s). The link alone took 5.6 to 7.4 s in plain TCP.
These machines were busier than those of the first run, whose ratio was 1.7, so the two times can't be compared directly. Every byte and tag was right, and no rollout was refused.

| Phase | Half | 90% | Last | Computing | Sending | On disk | Waiting | Cores: user; kernel; stolen | Event loop busy |
|---|---|---|---|---|---|---|---|---|---|
| A rank has coded its shard | 1.56 | 3.51 | **6.86** | 89% | 3% | 0% | 8% | 38; 8; 27% | not measured |
| A store has written all of it | 7.64 | 7.73 | 7.73 | 41% | 39% | 5% | 14% | 7; 24; 10% | 17% |
| A relay has every piece | 8.10 | 17.29 | 17.29 | 56% | 37% | 0% | 7% | 7; 21; 21% | 23% |
| A host has its pieces | 7.92 | 8.12 | 8.13 | 8% | 2% | 0% | 90% | 10; 3; 4% | 10% |
| A host has swapped | 9.09 | 9.16 | 9.21 | 12% | 2% | 0% | 86% | 12; 3; 4% | 10% |

- **One rank was last in all eleven deltas,** with 62% of its cores' time stolen by other tenants. `publish` returned 1.0 s after it had coded, and the hosts had their last piece 0.3 s after that.
- **The same relay was always last,** with 38% stolen. The hosts did not wait for it, since the other relay had its pieces.
- **A store's process spent 10.7 processor seconds on a delta, and a relay's 11.6,** against 16 and 17.5 before. Their loops spent 1.5 and 2.0 s, against 2.4 and 3.9.
- **The swap still takes 1.1 s after a host's last piece.** These hosts have two buffers and no engine. That is the largest part that is the product's own.

A first attempt was stopped after its keyframe, because the benchmark searched every pack for each piece when it checked the stores.
