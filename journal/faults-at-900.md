# 900 workers under faults

The scenarios `faults`, `many-paused` and `long-cut-off` of `python -m benchmarks.fleet --profile fleet900 --rest 5`, one after another on one fleet, at 8a99d39 with seed 3522440536.
Every node was its own process, on one machine with 32 cores. **It is one run.** Of 680,123 rollouts none was wrong or failed, 0.00% were refused, and every worker's bytes were exact.

| | Time-to-fleet | Link bytes over a delta's, both ways |
|---|---|---|
| No fault | 7.1 to 7.7 s | up to 1.11; 1.07 towards the region |
| A store is frozen or killed while it takes a version, or serves it | 6.7 to 8.1 s | 1.11 to 1.24 |
| A relay is, in mid-transfer | 7.8 and 7.9 s | 1.55 and 1.44, which is under a second of the link |
| etcd's leader is, at the commit | 7.3 and 7.1 s | 1.08 and 1.12 |
| A worker is, while it builds | 7.2 and 7.6 s | 1.09 and 1.08 |

| | Serving again: median; worst | The others meanwhile |
|---|---|---|
| 150 workers are paused through 15 versions | 27.6; **37.3 s** | 7.9 s at worst |
| A region of 300 is cut off for seven versions, over a minute | 19.2; 25.1 s | 7.8 s at worst |

The benchmark missed three of its aims. The paused workers are within the promised 90 s, but not its 30. One relay's memory peaked at 550 MB, where the aim is 500.
And with no fault the link carried 1.11 times a delta, counting both directions, which is T10's first half. With 12 workers it carries 1.09, so no test in CI can show that.
