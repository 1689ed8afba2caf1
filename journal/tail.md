# The slowest versions

## The question

Every earlier run timed a few versions, so nobody had seen the slowest 1%. We asked for the median, the 99th percentile and the worst of 300 versions of 2 GB among everything that can delay one, and for the cause of each version over twice the median. A crash of one node may add 3 s, and a hang 7 s.

## The run

Two fleets run at once on an idle 32-core VM, each on 16 cores with 150 deltas, and their versions are summed. It needs root and, by our estimate, 110 GB of memory, and takes 12 minutes.

```
taskset -c 0-15  python -m benchmarks.fleet --profile tail --scenario tail --results /dev/shm/a &
taskset -c 16-31 python -m benchmarks.fleet --profile tail --scenario tail --results /dev/shm/b; wait
python -m benchmarks.fleet.slowest /dev/shm/?/*.json             # and --page 1 for each slow version
```

A fleet has three stores, two relays and five workers with one core each, a trainer with two, and one link of 200 Mbit/s and 150 ms. Rollouts run throughout. After each version, every connected worker's buffer is compared with the trainer's weights byte by byte.

| Condition | When |
|---|---|
| Uneven changes | A usual step changes 2 to 4% of the weights, and each tensor at a rate of its own. Every fifth step has all its changes in one stretch of the model. |
| A dense step | Every 47th aims at 30%, and is five times a usual delta. |
| Packet loss | Of every 23 versions, three lose 0.1% of the link's data packets, and two lose 1%. |
| Rival traffic | In three of every 29 versions, two bulk TCP flows share the link, one with CUBIC and one with BBR. |
| Compactions | Every 20 versions. One keyframe also crosses the link. |
| Joins | Every 13 versions a worker is replaced with an empty one, which needs about seven to join. |
| Faults | About every seventh version, a store, a relay, etcd's leader or a worker is killed or frozen in mid-transfer. It stays down until the fleet serves that version. A struck worker's own time doesn't count. |

A fault waits for a usual step on a quiet link, so that what it adds can be told. It may still meet a join or a compaction.

These choices make 300 versions fit, and they limit what the run shows:

- **The lease is 8 s and not 15,** since the default keeps commits 5 s apart. A worker therefore reports a stall after 2.7 s and not 5. The deadlines for a frozen store, relay or peer are the usual ones.
- **The nodes' disks are in memory,** since ten nodes' compactions on one disk would time that disk. So the run says nothing of a compaction that competes with a delta for a disk.
- **A step moves each changed weight to a neighbouring value.** The usual synthetic trainer needs 1.15 s of a core for 400 MB, which would have starved the clients that do the timing.
- **A fleet is five workers in one region,** and they join one at a time. The run says nothing of [a wave of joins](wave-on-machines.md), or of a worker that has no donor.

We also weighed one fleet with all 300 versions. It would have needed a lease of about 4.5 s, which shortens the stall to 1.5 s and a relay's deadline too, and so would have flattered the faults.

## The first run

This is 202c898c, with seeds 3757776507 (a) and 1897767744 (b). A version came every 3.9 s, and the median delta had 24 MB.

| Versions | Median | 99th percentile | Worst | Over twice the median |
|---|---|---|---|---|
| 300 | 2.32 s | 6.27 s | 6.50 s | 9 |

Every byte was right, and none of 122,398 rollouts was wrong, failed or refused. The longest of 22 joins took 31 s.

| Version | Time | What else was going on | The longest stage | The cause |
|---|---|---|---|---|
| b46 | 6.5 s | Rival traffic | Building, 5.1 s | A new worker's second buffer had no pages. |
| a34 | 5.9 s | 1% loss | Building, 4.4 s | The same |
| a2 | 5.0 s | Nothing | Building, 3.3 s | The same, on every worker, in the first delta of all |
| a47, b47 | 6.3 s each | A dense step of 118 and 115 MB | Crossing, 3.1 and 3.5 s, after 2.2 and 1.7 s of coding | The link needs about 4.9 s for those bytes. |
| a94, b94, a141, b141 | 5.5 to 5.6 s | A dense step of 112 to 118 MB, twice beside a join | Crossing, 2.3 to 2.7 s, after about 2 s of coding | The same |

That run didn't yet mark the first version after a join, so the cause of b46 and a34 is inferred. They came seven and eight versions after a join began, their pieces arrived in the usual time, and a rehearsal showed the same delay with that cause. The scenario now marks such a version `newcomer`.

The dense steps took 1.1 to 1.3 times what the link needs, so only a smaller delta would make them much quicker.

Loss, rivals, compactions and joins hardly moved the median. It was 2.2 s with none of them, and 2.2 to 2.7 s with any. The rivals don't get a fair share while a delta crosses: in a rehearsal, a delta of 26 MB crossed beside them at nearly the link's whole rate.

Each fault ran four to six times. This is the most that it added to the median of the usual steps on a quiet link, and all are within their limits.

| The node | Killed, where 3 s is allowed | Frozen, where 7 s is |
|---|---|---|
| A store, while the trainer uploads | 0.3 s | 1.0 s |
| A store, while it sends to relays | nothing | 0.8 s |
| A relay | 0.7 s | 1.2 s |
| etcd's leader | 1.1 s | 0.5 s |
| A worker | 0.4 s | 0.9 s |

In rehearsals on a busy machine, a frozen store twice added about 3 s, both times beside a join. That fits a relay that waited its longest deadline of 2.5 s, as it does when its own loop runs late. We did not trace it.

**A relay of run b exceeded the benchmark's goal of 500 MB of memory,** by an amount that the summary didn't yet print. We have not found why. Relays peaked at 341 and 401 MB in two rehearsals of about 25 versions, and dense steps and compactions of a 450 MB model didn't reproduce it.

## The worst cause: a new worker's second buffer

A new worker took its second buffer's pages only [after its first swap](worker-passes.md#pages-for-a-worker-with-nothing), so that it could serve sooner. But it counts as connected from that swap, and the next version may come at once. That version then waited for the kernel to supply a whole model's memory.

A join usually waits for the network, and leaves cores idle. So one thread of low priority now takes those pages while the worker gathers its weights. It leaves the last 64 MiB, by which a restarted worker knows that the buffer was never filled.

These are single rehearsals at the full size, with one fleet on 16 cores of a busy VM.

| The second buffer's pages are taken | The first version after a join | The join | Version 1 | Version 2 |
|---|---|---|---|---|
| After the first swap, as before | 4.94 s | 28.0 s | 17.4 s | 3.56 s |
| During every gathering | 2.02 s | 30.0 s | **20.8 s** | 2.11 s |

Our guess that a thread of low priority would cost nothing was wrong for version 1. Five workers with one core each were already busy decoding, and they finished 3 s later. So **the pages are taken early in every gathering but that of version 1**, which a whole training step follows. The scenario publishes version 2 within seconds, so that version remains slow in it.

Joins of 1.5 GB from two peers took 7.3 to 8.0 s with the change, and 7.6 to 10.3 s without, in alternate runs of `benchmarks.starts --only-joins` on three cores of a busy VM. A join that fills 16 cores has not been timed with it.

[A later join of 12 GB](final-figures.md#patches-and-joins) on 16 cores ran at 2.18 GB/s, against 2.63 before the change. Those are single runs on different VMs, and we first took the difference for the change's cost, which workers with one buffer would not pay.
That benchmark's worker has no engine, so it does have two buffers. But `--only-joins` publishes only version 1, for which no pages are taken early. So that command can't show what the change costs as it now stands.
The likelier cause is memory that the VM had never touched: the slow join spent 48 processor seconds in the kernel, and one into used memory took 4.21 s in place of 5.50.

We did not try taking all the pages before the first swap, which would have made every join longer by the same seconds.

## The second run

This is 024b7613, with that fix, and with seeds 1086504183 and 729890822. The VM's host withheld 548 processor seconds of 7,331, against 22 in the first run.

| Versions | Median | 99th percentile | Worst | Over twice the median |
|---|---|---|---|---|
| 300 | 2.26 s | 5.76 s | 7.82 s | 7 |

Every byte was right, and none of 124,546 rollouts was wrong, failed or refused. The longest of 22 joins took 31 s. A crash added at most 1.5 s, and a hang 2.1 s.

- **The fix worked.** The 18 versions that came first after a join had a median of 2.4 s, and none took over twice the run's median except two dense steps.
- Six of the seven slow versions were the dense steps, of 113 to 116 MB, which took 5.6 to 6.0 s.
- **We did not find the cause of the slowest.** Version 3 of fleet b took 7.8 s with nothing else going on. It crossed once, but 6.4 s passed between the end of coding and the end of crossing.
  The withheld processor time is one candidate. Another is whatever made [two deltas cross late](peers.md#every-run) beside NeMo RL.
- **The trainer exceeded its goal of 2,400 MB beside the model** in both fleets, with a peak of 2,438 MB. It had met that goal in the first run, and we don't know why it didn't here.
  A store peaked at 360 MB, a relay at 381 and a worker at 4,398, so the first run's large relay did not recur.
