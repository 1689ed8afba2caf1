# The final figures

This page lists every run behind the newest figures of [the benchmarks](../docs/benchmarks.md). All ran on an idle 32-core EPYC VM.

## A delta of 1.6 GB over the link

`python -m benchmarks.link.delta 3 90` ran three times at 35b72c0f, in turn with cd62d906. Each node now has cores of its own, and at cd62d906 it had not. So the gain is that of the product and the benchmark together.
These are the seconds until both relays offer the delta, with the copies that were sent in brackets.

| Run | On new connections | After 3 s of rest | After 90 s |
|---|---|---|---|
| cd62d906, 1 | 7.14 | 4.28 | 3.48 |
| cd62d906, 2 | 4.94 | 3.92 | 4.27 |
| cd62d906, 3 | 4.31 | 3.45 | 4.34 |
| 35b72c0f, 1 | 2.69 (1.109) | 2.52 (1.097) | 1.92 (1.048) |
| 35b72c0f, 2 | 2.91 (1.102) | 1.98 (1.048) | 1.88 (1.048) |
| 35b72c0f, 3 | 2.83 (1.102) | 1.89 (1.048) | 2.32 (1.048) |
| 35b72c0f with `--loss 0.001`, 1 | 3.33 | 2.17 | |
| The same, 2 | 2.88 | 2.14 | |
| The same, 3 | 3.16 | 2.69 | |
| The target | 2.5 (1.1) | 1.8 (1.1), and 2.2 with loss | 1.8 (1.1) |

**At 35b72c0f, every run without loss misses its target in time,** and the first delta also misses that in copies. With loss, two runs of three meet the 2.2 s after a rest.

At 024b7613, which [checks a pack's signatures in one call](terabyte-timed.md#the-checks-waited-for-the-gil), `python -m benchmarks.link.delta 3 3 3` ran once.
It took 2.46 s at 1.094 copies on new connections, which meets both targets. After the rests it took 1.80, **1.95 and 1.85 s**, at 1.048 copies.

## One terabyte

`python -m benchmarks.terabyte --runs 1` ran three times at 024b7613, and every byte was right. The target is 15 s.

| Seconds | Stored | Published | The link is done | Swapped |
|---|---|---|---|---|
| Run 1 | 14.0 | 14.5 | 16.9 | **17.33** |
| Run 2 | 14.7 | 15.3 | 16.8 | **17.02** |
| Run 3 | 13.2 | 13.7 | 15.6 | **15.96** |

## The slowest versions

[The page on the tail](tail.md#the-second-run) has both runs of 300 versions in full.

## The stand-in

`benchmarks.fleet --profile standin --versions 4 --seed N --compare none --rest 3` ran with the seeds 88131 to 88133. Each cell is the median of three deltas, with the worst in brackets. Every byte was right. The first version has no `--compare`.

| Idle 32-core VM | Code | Its benchmark | Seconds |
|---|---|---|---|
| A, in turn | 9ee478a4 | its own | 2.95 (4.31), 4.15 (5.09), 4.27 (4.70) |
| A | cd62d906 | its own | 2.97 (3.05), 3.39 (3.56), 3.50 (3.63) |
| A | 9cd58aa | its own | 6.24 (6.28), 6.35 (6.79), 7.87 (8.34) |
| B, in turn | a447bdd3 | its own | 4.20 (4.51), 3.75 (4.07), 3.72 (4.47) |
| B | 35b72c0f | its own | 3.23 (3.34), 2.99 (3.01), 3.17 (3.24) |
| C | 4d8aba31 | that of 35b72c0f | 4.47 (8.29), 3.21 (3.34), 3.16 (3.68) |

VM A looked like a regression, and B placed it after 35b72c0f. The slow runs on B all had a `drain` stage that ended 0.5 to 1.2 s after the last piece: a worker waited for long rollouts to leave its standby buffer. We first suspected two changes of the worker.
On C the new code ran under the older benchmark, and showed no `drain` stage. So the benchmark's change brought that wait. Its comparison of the workers' bytes became quicker for the tail's scenario, and we infer that the next version therefore comes while rollouts still pin the version before. The default rest of 10 s was not timed.

The first run on C was slow for another reason. Its crossing ended 1.4 s after the commit at the median, and 4.4 s after it at worst. We have not found the cause, and [the tail](tail.md#the-second-run) and [the runs beside NeMo RL](peers.md#nemo-rl-on-shaped-links) had such a late crossing too. None of the three runs of 35b72c0f on B had one, which is too few to rule out a regression.

Earlier, 43e3580f took 3.25, 2.92 and 3.05 s in turn with cd62d906, which took 3.03, 3.43 and 3.66 s.

## Patches and joins

Each command ran once at 3b9f1ba2, and every byte was right.

| Command | Result | Target |
|---|---|---|
| `benchmarks.swaps`, with 1.6 GB, 8 threads and 20 patches | The median pause was **0.155 s**, of which the ranks took 0.086, and the worst was 0.206. A full load took 1.09 s. No rollout failed. The VM's host withheld 25 processor seconds. [An earlier run](vllm-patches.md#the-pause-on-an-idle-machine) gave 0.142 s. | 0.15 s |
| The same | The proof took 1.60 s, and staging ended 0.14 s after it, which is 9%. The host's memory was 2.07 GB. | A tenth |
| `benchmarks.one_copy --size-gb 12 --threads 16 --no-dense` | The bare proof took 0.54, 0.52 and 0.52 s. The worker had proved the patch after 0.66, 0.79 and 0.73 s, which is **72%** of that speed, and the load began after 0.67, 0.81 and 0.75 s. | 85% |
| The same | The peak memory was 1.15 models and 0.26 GB. | 0.5 GB more |
| `benchmarks.starts --size-gb 12 --threads 16 --only-joins --repeats 1 --folder /dev/shm` | A join from two peers took 5.50 s, with 48 processor seconds in the kernel. That is **2.18 GB/s**, or 2.58 once the worker listened. Into used memory it took 4.21 s. | 5 GB/s |
| The same | On 8 threads and into used memory it took 4.17 s, which is **2.9 GB/s**. | 3 GB/s |
| `benchmarks.starts --size-gb 6 --threads 8 --only-joins --repeats 1 --nic-gbit 10 --folder /dev/shm` | A join took 4.78 s from one peer and 4.73 s from two, and the worker listened after 0.8 s. The peers sent 0.72 of the size, which is 4.32 GB and 3.46 s of the NIC. So it took 1.14 times that once it listened, and **1.37** times from its start. | 1.15 |

The join had reached 2.63 GB/s on another VM. [The fix for the tail](tail.md#the-worst-cause-a-new-workers-second-buffer) does not explain the difference, since it does nothing in this command.

## How the projections were made

| At 140 GB | From | By |
|---|---|---|
| A patch is verified in 8.5 s, and the load begins after 8.7 s. | The medians at 12 GB above | The ratio of the sizes. The link and the engine's swap are not included. |
| A host takes 1.15 times the model. | That and 0.26 GB at 12 GB | Taking the excess as fixed. It was 0.20 GB at 0.5 GB and 0.22 at 4 GB, so it may reach about 0.8 GB, which is 1.16 times in all. |
| Eight ranks are blocked for 4.1 s. | [0.35 s at 12 GB](earlier-figures.md#streams-and-snapshots) | The ratio of the sizes. Each rank copied 4.3 GB/s, so 0.5 s would need 66 ranks that each keep that rate. |
| A join takes 38 to 55 s from peers, and 88 s from relays. | The join above, and [earlier starts at 12 GB](earlier-figures.md#starts-and-joins-at-12-gb) | Scaling the time after the worker listens. They ran on loopback. |
| A restart takes 7 s, or 19 s after a missed version. | The same, and [older runs](joins.md#a-restart) | Scaling the parts that grow. Both predate packs, and the second was not timed again with the quicker proof. |
| A third of a region is replaced in 49.7 s. | [One run with 28 MB](join-speed.md#a-wave-of-preemptions) | Shrinking every NIC and link with the model. That leaves the cores almost nothing to decode or hash, so a real wave may be slower. |
