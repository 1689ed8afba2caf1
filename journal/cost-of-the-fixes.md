# What the fixes since 0.2.0 cost the main job

2edaa188 and 9b7773f7 ran alternately on one idle machine of 32 cores. Each run has three deltas, and all were exact.

`python -m benchmarks.fleet --profile standin --versions 4 --seed 60217 --compare none --rest 5`

| Seconds | 2edaa188 | 9b7773f7 |
|---|---|---|
| Time-to-fleet, median | 3.28, 3.50, 3.36 | 3.52, 3.66, 3.94 |
| Time-to-fleet, worst | 3.97, 3.59, 3.60 | 3.67, 3.94, 4.08 |
| `publish`, median | 2.63, 2.87, 2.65 | 2.87, 2.65, 3.10 |
| The keyframe's time-to-fleet | 45.9, 22.5, 22.8 | 23.2, 23.2, 22.9 |

So a delta takes about 9% longer. The sample is small, and the host was busy during the first run.

Which fix costs that has not been traced. One candidate is L21, by which each change of the log is read from a second member. This profile has no replicas, engines or torch modules, so it doesn't show what their fixes cost.

## With the later fixes

2edaa188 and 0bdb56eb ran in the same way, and all were exact.

| Seconds | 2edaa188 | 0bdb56eb |
|---|---|---|
| Time-to-fleet, median | 3.16, 3.13, 3.33 | 3.41, 2.89, 3.01 |
| Time-to-fleet, worst | 3.58, 3.21, 3.80 | 3.47, 3.32, 3.67 |
| `publish`, median | 2.33, 2.32, 2.06 | 2.04, 2.07, 2.18 |
| The keyframe's time-to-fleet | 31.9, 21.9, 21.8 | 22.3, 22.5, 21.5 |

These show no cost, though they include the earlier fixes. So the 9% were probably noise.

2edaa188 and 99860fa1 then ran in the same way, with seed 60217.

| Seconds | 2edaa188 | 99860fa1 |
|---|---|---|
| Time-to-fleet, median | 3.23, 3.26, 3.04 | 3.12, 3.20, 2.95 |
| Time-to-fleet, worst | 3.86, 3.30, 3.09 | 3.41, 3.50, 3.08 |
| `publish`, median | 2.04, 2.58, 2.25 | 2.58, 2.43, 2.09 |
| `publish`, worst | 2.10, 2.63, 2.57 | 2.89, 3.03, 2.12 |

Time-to-fleet shows no cost. The two slowest calls of `publish` were the newer commit's, but its third run was as fast as any.
