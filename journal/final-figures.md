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

**Every run without loss misses its target in time,** and the first delta also misses that in copies. With loss, two runs of three meet the 2.2 s after a rest.

## How the projections were made

| At 140 GB | From | By |
|---|---|---|
| A patch is verified in 8.5 s. | [0.71 to 0.79 s at 12 GB](proof-speed.md#a-whole-worker) | The ratio of the sizes. The link and the engine's swap are not included. |
| A host takes 1.15 times the model. | [That and 0.25 GB at 12 GB](packs-and-patches-timed.md#the-rest) | Taking the excess as fixed. It was 0.20 GB at 0.5 GB and 0.22 at 4 GB, so it may reach about 0.8 GB, which is 1.16 times in all. |
| Eight ranks are blocked for 4.1 s. | [0.35 s at 12 GB](earlier-figures.md#streams-and-snapshots) | The ratio of the sizes. Each rank copied 4.3 GB/s, so 0.5 s would need 66 ranks that each keep that rate. |
| A join takes 38 to 49 s from peers, and 88 s from relays. | [Starts at 12 GB](earlier-figures.md#starts-and-joins-at-12-gb) | Scaling the time after the worker listens. They ran on loopback. |
| A restart takes 7 s, or 19 s after a missed version. | The same, and [older runs](joins.md#a-restart) | Scaling the parts that grow. Both predate packs, and the second was not timed again with the quicker proof. |
| A third of a region is replaced in 49.7 s. | [One run with 28 MB](join-speed.md#a-wave-of-preemptions) | Shrinking every NIC and link with the model. That leaves the cores almost nothing to decode or hash, so a real wave may be slower. |
