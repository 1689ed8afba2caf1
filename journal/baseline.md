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
