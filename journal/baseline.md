# The baseline

Later work is measured against commit **9cd58aa**: the codec of [planes.md](planes.md), stored and forwarded, with
workers fetching straight from relays, and no TLS.

## The fleet

`make bench-fleet PROFILE=standin`, on a shared 32-core Xeon (Sapphire Rapids): 2.8 GB, 3% changed,
3 x 3 workers, one core for each process, 200 Mbit/s links shaped by `tc`, six versions. One run, at
88af8b8. What changed between that and 9cd58aa is a failure path and a few microseconds of the GIL.

| | Measured | Limit |
|---|---|---|
| Time-to-fleet, median and worst | 8.2 s, 8.9 s | 30 s |
| Link bytes over version bytes | 1.082 | 1.1 |
| Idle traffic on a link | 0.7 kB/s | |
| A delta | 45 MB, 1.6% of the weights | |
| `publish` blocks, median and worst | 3.0 s, 3.6 s | |
| The swap; the slowest short rollout | 0.16 ms; 56 ms | |
| Rollouts refused or wrong | 0 of 23,274 | |
| A worker's memory | 5,770 MB | 6,080 MB |
| The publisher's extra memory | 3,016 MB | 3,280 MB |
| A store's; a relay's | 132 MB; 211 MB | 500 MB |
| The first keyframe, 1,856 MB | 122 s | |

The stages run one after another: 3 s to code, 2 s on the link, and the rest in round trips, TCP's
ramp and applying. Overlapping them is the obvious next gain.

## The codec

`make bench-codec ARGS="--size 1GB"` at c282ff2, on an otherwise idle 32-core AMD EPYC, with hashing.
The range of six runs, in GB/s:

| | 1 thread | 8 threads | Ratio (median) |
|---|---|---|---|
| Delta, encode | 1.2 to 1.7 | 6.6 to 7.5 | 4.3 to 5.9 (5.0) |
| Delta, apply | 1.4 to 1.8 | 6.4 to 7.3 | 3.8 to 4.7 (4.2) |
| Keyframe, encode | 0.42 to 0.51 | 2.7 to 3.1 | 5.6 to 6.8 (6.0) |
| Keyframe, apply | 0.57 to 0.67 | 3.8 to 4.4 | 6.3 to 7.0 (6.6) |

The aim was 5 times on 8 threads. Keyframes meet it, encoding a delta is on the line, and applying
one misses. Without hashing, deltas are twice as fast on one thread and scale worse (3 to 4 times),
so something shared is the limit, and not the cores. [planes.md](planes.md) has what was tried.

## Beside 3ca3b02

`python -m benchmarks.fleet --profile standin --versions 5`, and `--compare none` for the later commit. Each ran its own
benchmark, in turn, on a 32-core EPYC that ran nothing else, with no warm-up. Every version was exact on every worker, no
rollout was refused or wrong, and every limit was met.

| Commit | Seed | Time-to-fleet of each delta, s | Median | `publish`, s |
|---|---|---|---|---|
| 9cd58aa | 175262533 | 5.77, 6.12, 7.22, 7.87 | 6.67 | 2.5 to 2.7 |
| 3ca3b02 | 911317568 | 4.02, 3.94, 4.17, 4.12 | 4.07 | 3.7 to 3.9 |
| 9cd58aa | 2491674313 | 6.14, 6.30, 6.17, 8.96 | 6.24 | 2.6 |
| 3ca3b02 | 347837749 | 3.51, 3.28, 3.31, 3.75 | 3.41 | 3.0 to 3.4 |
| 9cd58aa | 1401717691 | 9.03, 6.24, 6.22, 6.06 | 6.23 | 2.5 to 2.8 |
| 3ca3b02 | 756184804 | 3.28, 3.52, 3.48, 3.91 | 3.50 | 3.0 to 3.7 |

That is 1.8 times as fast by the middle runs, and the slowest delta after is quicker than the quickest before. It is
less than the 8.2 s above would suggest, as the baseline too is quicker on this machine. What follows `publish` fell from
3.3 to 6.3 s to under 0.5 s. **`publish` itself got slower**, by about 0.7 s: on its one core it now has a denser coding
to make, and TLS.

Both benchmarks time from the call of `publish` to the last worker's first right answer, with the same generator of
weights, links, cores, rollouts and rests. They differ in three ways:

- The baseline has no TLS, for its nodes or its rollouts.
- The later one makes links and NICs ten times faster until the fleet has version 1. So the first keyframe's times
  (108 to 126 s, and 27 to 33 s) can't be compared, and nor can the runs' lengths.
- The later one sends rollouts from a process of their own, and not from a thread of the harness.

Four deltas reach neither a fold nor a sent keyframe. [Long runs](streaming.md#after-the-news) had slower versions.

## Beside 7490d4e

The same again, with `--versions 8`. Every version was exact, no rollout was refused or wrong, and every limit was met.

| Commit | Seed | Time-to-fleet: median; worst | `publish`: median; worst | Its cores waited for the host |
|---|---|---|---|---|
| 9cd58aa | 2601331819 | 6.49; 9.46 s | 2.6; 3.0 s | 175 s |
| 7490d4e | 264171324 | 3.99; 4.11 s | 3.8; 4.0 s | 16 s |
| 9cd58aa | 2372771831 | 6.95; 8.69 s | 2.8; 3.4 s | 109 s |
| 7490d4e | 1634315118 | 3.83; 4.47 s | 3.6; 4.3 s | 27 s |
| 9cd58aa | 2445549611 | 6.42; 7.98 s | 2.7; 3.2 s | 64 s |
| 7490d4e | 1603984016 | 3.40; 3.76 s | 3.3; 3.6 s | 13 s |

That is 1.7 times. The waits are sums over 32 cores and a whole run, of about 310 s for the baseline and 194 s after.
