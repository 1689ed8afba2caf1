# The striped trees, measured

These were the project's figures up to 334e68c, before [the mesh](mesh.md) replaced the trees. Some have not been measured again since.
[The next page of figures](earlier-figures.md) has the mesh's, and says what the machines and the workload are. Misses are in **bold**.

## The whole fleet, on separate machines

`python -m benchmarks.machines` on 911 AMD EPYC virtual machines, at 049bf51: three regions of 300 workers, each
with a machine and one core. The model is 1.4 GB, the most that they hold, so links have 100 Mbit/s. A version
came every 10 s. **It is one run.** [More](separate-machines.md#900-workers).

| | Versions | Time-to-fleet: median; worst | Each worker: p50; p99 | Refused |
|---|---|---|---|---|
| Healthy, 13 of them beside a keyframe. The aim is 5 s. | 22 | 3.82; 5.48 s | 2.84; 4.20 s | 0 of 3.6 million |
| 15 workers paused; a relay, then a store and its etcd member, destroyed | 15 | 3.73; 6.36 s | 2.74; 6.07 s | 0 of the others' |
| Those 15 catch up | 5 | 3.98; 4.62 s | 3.17; 4.25 s | 0 of the others' |
| A region is cut off, and catches up: the other two | 12 | 3.35; 4.29 s | 2.77; 3.72 s | 0 |
| All 900, just after it was reconnected. The aim is 30 s. | 5 | 27.9; **47.9 s** | | that region's, for 54 s |
| Afterwards, with that relay and store still gone | 4 | 3.93; 5.73 s | 2.81; 4.74 s | 0 |

The 47.9 s led to two fixes. They have been run with one region, and **not again with all 900**.
[More](separate-machines.md#one-region-again).

| One run each: the farthest region misses seven versions | Workers | Stores | The next three versions |
|---|---|---|---|
| 049bf51, above | 300 of 900 | 2 | **47.9, 38,** 28 s |
| 67ce259 | 200 | 3 | 21.5, 11.5, 4.0 s |
| 7490d4e | 300 | 2 | 23.4, 13.4, 6.0 s |

In the last, the workers fetched nothing for 10 s. [A likely cause](seats.md) has since been fixed,
and timed [on one machine](#a-region-comes-back).

The paused workers woke 16 versions behind, refused, and served again after 15 s (19 s at worst). The region refused
from 15 s after the cut. None of 10.3 million answers or 51,054 whole buffers was wrong, and none was more than 3 behind.

A delta of 15.8 MB cost each link 1.005 times its size, in packets of up to 60 kB, whose headers count for little.
A relay sent 2.5 copies of it, but **5.7** of the first, and 18.5 while the paused workers caught up.
The first was seven pieces of the keyframe before it. Their [likely cause](copies.md) is fixed, and in the run of 300
the first took 2.5. While a keyframe crosses, a relay also passes its half of that to its sibling, which makes 5 to 5.8 in all.

| While healthy, the worst of each | Trainer | etcd | Store | Relay | Worker |
|---|---|---|---|---|---|
| Cores that it had | 8 | the store's | 4 | 2 | 1 |
| CPU for each version | 1.7 s | 0.8 s | 2.4 s | 2.7 s | 2.6 s, rollouts included |
| Peak memory | 5.5 GB, with the model and what makes it | 57 MB | 232 MB | 202 MB | 3.15 GB, of which buffers 2.8 |

### The stand-in, with packet loss

2.8 GB and 9 workers on 20 such machines, at b612de7, in packets of 1,500 bytes. One run. [More](separate-machines.md#packet-loss).

| | Versions | Time-to-fleet: median; worst |
|---|---|---|
| No loss | 6 | 2.94; 3.42 s |
| 0.1% on the links | 16 | 3.67; 4.62 s |
| The same on hosts that default to CUBIC | 9 | **153; 213 s** |
| The same, now that nodes ask for BBR | 4 | 3.60; 4.24 s |

## The stand-in: 2.8 GB, 9 workers

Three regions of two relays and three workers, on one machine, with a core for each process and links of
200 Mbit/s.

### Beside our baseline

`python -m benchmarks.fleet --profile standin --versions 8`, with `--compare none` where there is that option. EPYC, each
commit with its own benchmark, in turn, three times. Seven deltas to a run reach no compaction: the next table
has long runs. [More](baseline.md#beside-7490d4e).

| | Baseline, 9cd58aa, without TLS | 7490d4e, with TLS |
|---|---|---|
| Time-to-fleet, each run's median | 6.49, 6.95, 6.42 s | 3.99, 3.83, 3.40 s |
| Each run's worst | 9.46, 8.69, 7.98 s | 4.11, 4.47, 3.76 s |
| A delta | 45.5 MB | 31.5 MB |
| Link bytes over a delta's, worst | 1.082 | 1.072 |
| `publish` blocks, each run's median | 2.6, 2.8, 2.7 s | **3.8, 3.6, 3.3 s** |
| A worker's CPU for a version, rollouts included | 3.5 to 3.7 s | **4.0 to 4.3 s** |
| The longest swap | 0.06 ms | 0.7 ms |
| Peak memory: a worker; the publisher's extra | 5,774; 3,020 MB | 5,892; 3,018 MB |
| A store; a relay | 153; 228 MB | 148; 215 MB |
| Rollouts; none refused or wrong | 86,626 | 70,326 |

So a version reaches the fleet 1.7 times as fast, by the middle runs, and the trainer waits longer for it. The host kept the
baseline's cores waiting more, which may flatter that a little.

### With a keyframe, and beside other systems

`make bench-fleet ARGS="--compare stages,xor_zstd"`, EPYC, at 1ebfa27. Three runs of 25 deltas, with a keyframe
crossing during seven or eight. The host kept the cores waiting in the second. [More](streaming.md#after-the-news).

| Run | 1 | 2 | 3 | Aim |
|---|---|---|---|---|
| Time-to-fleet, median | 3.59 s | 4.03 s | 3.52 s | 4.5 s |
| Worst | **8.11 s** | **13.66 s** | **5.40 s** | 1.5 times the median |
| Times the slowest stage, which is encoding | **1.49** | **1.71** | **1.48** | 1.3 |
| Times faster than XOR + zstd | 2.77 | **2.46** | 2.77 | 2.5 |
| Link bytes over a delta's 31.7 MB, worst | 1.073 | 1.072 | 1.072 | 1.1 |
| Copies from a relay, worst | 2.5 | 1.9 | 2.4 | 4 |
| Rollouts; none refused or wrong | 71,004 | 79,487 | 68,796 | |
| Peak memory of a store / a relay | 191 / 179 MB | 150 / 195 MB | 170 / 191 MB | 500 MB |

Each run had one or two slow versions. In two of the runs they came while nine nodes compacted onto one disk,
which is our guess at the cause.

| The same links, cores and data | Median | Worst | On each link | |
|---|---|---|---|---|
| weightrelay | 3.5 to 4.0 s | 13.7 s | 34 MB | the runs above |
| XOR + zstd-1 through nginx | 9.8 to 10.0 s | 12.6 s | 107 MB | the runs above |
| Full weights at line rate | 112 s | | 2,800 MB | arithmetic |
| Full weights by shardcast 0.3.2 | 138 s | 142 s | 2,985 MB | `--compare shardcast`, Xeon, by ae6737d |

Each peer is timed on three versions, with no TLS, fsync or rollouts. [How they were tuned](peers.md#the-peers).

### More changed, and faults

`make bench-fleet ARGS="--regions 1 --scenario NAME"`, nine cores of the Xeon, at 6c5de3e: three workers behind
the 150 ms link. One run each, and no rollout was refused. [More](streaming.md#the-curve-a-pause-and-faults).

| `curve`: changed | 0.5% | 1% | 3% | 10% | 20% | 35% | 50% | 80% |
|---|---|---|---|---|---|---|---|---|
| Delta, MB | 7.4 | 13 | 31 | 87 | 159 | 267 | 381 | 694 |
| Time-to-fleet, the worse of two, s | 3.5 | 3.9 | 3.6 | 5.4 | 9.2 | 13.3 | 21.6 | **34.4** |

| `faults`, in mid-transfer; healthy is 3.1 to 4.2 s | Frozen | Killed |
|---|---|---|
| A store that is receiving | 6.3 s | 3.7 s |
| A store that is serving | 6.0 s | 5.1 s |
| A relay | 7.8 s | 8.2 s |
| A member of etcd | 5.1 s | 4.1 s |
| A worker (the others' time) | 3.5 s | 3.3 s |

`paused`: a worker that slept through 15 versions served again after 16.8 s.

### A region comes back

`make bench-fleet ARGS="--regions 1 --size 700MB --scenario NAME"`, four cores of the Xeon: three workers behind 50 Mbit/s and
150 ms miss seven versions, which the link needs 9.3 s for. The trainer publishes on. c932892, which fetches them in the
order in which workers build, and its parent ran in turn. [More](backlog.md).

| From the heal until all serve | Before | c932892 |
|---|---|---|
| `long-cut-off`: a version every 10 s | 28.4, 19.7, 19.0 s | 16.6, 14.7, 15.1 s |
| `cut-off --rest 3`: every 5 s | 29.0, 22.1, 19.3 s | 16.8, 24.2, 15.3 s |

With 60 workers, [two relays' trees could wait for each other](seats.md).
`make bench-fleet PROFILE=fleet900 ARGS="--regions 1 --workers 60 --rest 8 --scenario long-cut-off --compare none"`, EPYC, in turn:

| From the heal until all serve; the aim is 30 s | |
|---|---|
| 7490d4e | **31.6, 33.3, 36.8,** 25.3, **30.9, 38.6** s |
| cf85269 | 25.7, 25.4, 24.1, 25.6, 25.5, 24.1 s |

### With a bucket

`make bench-fleet ARGS="--versions 12 --compare none"`, with and without `--bucket` in turn, EPYC, at 36cb366. The
bucket is a SeaweedFS next door that doesn't sync, so this is a best case. [More](bucket.md#time-to-fleet-both-ways).

| Three runs each | Own disks | Bucket |
|---|---|---|
| Time-to-fleet, median | 3.53, 3.53, 3.66 s | 3.69, 3.51, 3.72 s |
| Worst | 3.94, 3.95, 3.95 s | 4.28, 3.90, 4.20 s |
| Link bytes over a delta's | 1.07, but **1.82** in one run | 1.07 |
| A store's peak memory | 141 to 195 MB | 319 to 333 MB |

## 900 workers on one machine

`make bench-fleet PROFILE=fleet900`, on the Xeon but for the last: 28 MB, links of 2 Mbit/s, and 45 workers killed
and replaced at each of 24 versions. The workers fill their 24 cores, so the times mostly measure the machine. Control
traffic passes NICs unshaped. [More](fleet900.md#the-fifth-whole-run).

| At | b095099 | 1ebfa27 | b612de7 | by fb0c72b | 49c3bc5, EPYC | Limit |
|---|---|---|---|---|---|---|
| Time-to-fleet, median; worst | 16.5; **31.0 s** | 10.9; 20.8 s | 12.2; 25.9 s | 9.8; 18.7 s | 6.9; 10.5 s | 30 s |
| Each worker, p50; p99 | | 6.5; 9.8 s | 6.6; 11.3 s | 6.0; 9.6 s | 4.8; 7.5 s | |
| Link bytes over a delta's, worst | **1.44** | **1.118** | **1.115** | **1.114** | **1.113** | 1.1 |
| Copies from a relay, median; worst | **4.3; 16** | 3.0; **5.9** | 2.9; **10.8** | 3.0; 3.5 | 2.9; 3.2 | 4 |
| 1,080 joins, median; worst | 58; **93 s** | 53; **148 s** | 49; 73 s | 49; 63 s | 44; 51 s | 90 s |
| Rollouts; refused | 685,223; 0 | 632,181; 1 | 652,364; 1 | 605,546; 0 | 480,611; 0 | |

In the second and third, a sent keyframe apart, a relay passed 4 copies only in the version that had just been compacted.
Five runs before these failed, for want of memory or cores. And 300 workers that start at once in an empty region
took **117 s** at the median, against 90 (`--scenario join`, 12 cores).

That compaction was [fixed](copies.md) before the fourth. With `--regions 1 --workers 30`, on three
cores, three runs of each:

| | | Most copies from a relay | Until the last one serves |
|---|---|---|---|
| Joins beside compactions (`--scenario folds`) | at 2efb300 | **10.8, 9.2, 7.4** | 54, 65, 51 s |
| | by 168eae4 | 3.0, 3.3, 3.1 | 57, 58, 53 s |
| Five wake 15 versions behind (`--scenario many-paused --rest 2`) | by 168eae4 | 9.9, 10.4, 7.4, with the old deltas | 21, 27, 24 s |

With 80 workers, `folds` gave **7.3** copies, which showed one more cause, and then 3.2 and 2.9 at 645903d.
While those five caught up, the others' worst version took 6.0, 4.8 and 5.3 s, against a usual 4.3.

Beside [other ways to spread a version](fanout.md#real-runs-and-libtorrent), at ed461aa on the Xeon
(`make bench-fanout ARGS=real`), **libtorrent is quicker**: 0.9 s against our 4.5 s for 2 MB to 100 workers. Its clock
starts with the delta on the relays, and it neither encrypts nor decodes.

## Smaller fleets, on separate machines

`python -m benchmarks.machines`, on EPYC VMs, with one for each worker. One run each.
[More](separate-machines.md).

**300 workers against 10**, at e013f7c: 700 MB, one region behind 50 Mbit/s and 90 ms. The aim is at most 1.5 times as
long. It was 1.46, and in an earlier run **1.52**; neither can be told from 1.5.

| Workers | 10 | 10, while 290 join | 300 |
|---|---|---|---|
| Time-to-fleet, median; worst | 2.18; 2.52 s | 2.35; 4.66 s | 3.14; 5.85 s |
| Each worker, p50; p99 | 2.15; 2.52 s | 2.31; 4.59 s | 2.65; 3.24 s |
| Copies from a relay, median; worst | 2.5; 2.5 | 2.5; **9.9** | 2.5; 3.2 |
| Copies over the link, without headers | 1.00 | 1.00 | 1.00 |

The 290 took **164 s** to join at the median, and 188 s at worst. In the earlier run (e78d0cc), the version during
which 200 of the 300 machines were destroyed took the rest 8.9 s.

**Packet loss**, at b612de7: the stand-in on 20 machines, of which the trainer had four cores.

| Loss on the links | TCP | Time-to-fleet, median; worst |
|---|---|---|
| none | BBR | 2.94; 3.42 s |
| 0.1% each way | BBR | 3.67; 4.62 s |
| the same | CUBIC | **153; 213 s, and 31% of rollouts refused** |
| the same | CUBIC by default, but nodes ask for BBR, as they now do | 3.60; 4.24 s |

**A sharded trainer**, at ed9587d: 1.4 GB, unshaped. [More](ranks.md#on-separate-machines).

| `publish`, median, on machines x ranks | 1 x 2 | 2 x 2 | 4 x 2 |
|---|---|---|---|
| Five large matrices | 0.64 s | 0.46 s | 0.32 s |
| 723 tensors, with shards smaller than a chunk | 1.2 s | **2.1 s** | **1.8 s** |

## The promises, under faults

`make faults SEED=n ARGS="--size 10MB"`, Xeon, with a lease of 4 s in place of 15. These are the latest campaigns and
the worst. [All of them](faults.md), with their options, and [the bugs](bugs.md) that they found.

| Seed | At | Faults | Rollouts | Violations |
|---|---|---|---|---|
| 1535, with 50 MB | 8c64541 | 1,035 | 332,942 | **4**: one pin saw rotten memory for too long, and three links carried 1.5 copies |
| 24423 | bd5c6dd | 1,161 | 299,557 | **121**, from three causes, since fixed |
| 24423 | 082aefa | 1,172 | 303,666 | 0 |
| 60647, squeezed onto three cores | by 092ae31 | 67 | 32,080 | **1,080**, and later **305**: nearly all refusals. [Still open](last-store.md#starved-stores-still-open) |
| 119058 | 8e6388b | 67 | 29,574 | 0 |
| 87123, `--gateway` | 8e6388b | 70 | 25,371 | 0, after 125 that were the campaign's own fault |
| 1, 2 and 3, [`--bucket`](bucket.md#under-faults) | by bb1eb16 | 169 | 80,725 | 0 |
| 1 | 572d3da | | | **3** refusals, in a split vote of etcd that took 3 s |
| 743203 | 6da4343 | | | **1**: half a delta crossed twice. Since fixed |
| 302528503 | before 453cafc | | | **1**: a store kept a rotten file. Since fixed |
| Those two and eight new ones, with `--gateway` and `--bucket` among them | 7490d4e | 876 | 391,190 | 0 |
| 185062, `--bucket` | e742bce | 81 | 32,929 | **4**: a worker partitioned from its peers was late. [Since fixed](bugs.md#the-two-that-the-trees-left-open) |
| That one and four others | 2b9edb5 | 335 | 143,030 | 0, but **1** in the simulation. [Since fixed](bugs.md#the-two-that-the-trees-left-open) |

Disks there are in memory. [Power cuts on 16 machines](separate-machines.md#power-loss-a-lost-machine-and-partitions),
at 8419039 and fb05a30, lost no version, and did once we had removed the fsync.

## 500 versions

`make bench-fleet ARGS="--scenario soak"`, four cores of the Xeon: 50 MB. No answer was wrong.
[More](soak.md).

| Workers | At | Limits on growth | Refused | Link bytes over a delta's, worst |
|---|---|---|---|---|
| 24, on shared cores | fae7039 | **workers' descriptors**, since fixed | 0.86% | **1.24** |
| 16, starved from version 330 | 1ebfa27 | **stores' memory, and descriptors** | 3% | **1.49** |
| 8 | 1ebfa27 | all held | 0 of 86,807 | **1.54** |

In the second, three versions' bytes were not confirmed. In the third, a store's memory went from 57 to 64 MB, and a
worker's stayed at 177. Its 1.54 is [a keyframe's unfinished pieces](soak.md#why-the-count-of-link-bytes-failed),
which the harness then charged to a delta. The bucket's table has a 1.82 that is probably the same. In all three the harness also
lost count of part of the sent keyframes. [Both are fixed](soak.md#counting-unfinished-pieces), but these runs were not repeated.

## Projections to 140 GB

**Projected** from the six runs of `slice` above, by size: 16 threads encode a version in 10 to 13 s, and apply it in 8 to
11 s. A time-to-fleet of 5 s would take 58 to 103 threads in the trainer and in each worker, if threads added up, and on
that machine they don't. [More](slice.md#what-5-s-needs).

**Simulated** by `make bench-fanout ARGS="simulate --only growth"`, at e013f7c: 16 threads on each machine, 8 regions with
two relays each, and no faults. [More](fanout.md#again-with-news-and-early-requests).

| Workers in the farthest region | 10 | 300 | 1,250 | 2,500 | 1,250 in each of the 8 |
|---|---|---|---|---|---|
| Time-to-fleet, simulated | 14.7 s | 14.9 s | 16.0 s | 18.9 s | 18.5 s |

There the event loops of stores and relays set the time, and no real run checks such a case. Against the run on separate
machines the simulator is within 16%, and understates what a larger fleet costs.
