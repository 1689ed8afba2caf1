# What the fixes cost

Each bug's page says what its own fix cost, in availability and in formats. This is the sum in time.

`python -m benchmarks.fleet --profile standin --versions 4 --seed 1 --compare none`, in turn, on a 32-core AMD EPYC VM that ran nothing else.
Each run has only three deltas. One more run of e7a5425, the first, passed a limit of 170 s on a contended host, and gave no figures.

| Seconds | e7a5425 | 6cdd971 |
|---|---|---|
| Median time-to-fleet, in each run | 3.74, 3.93 | 5.12, 5.25, 5.27 |
| `publish` blocks, median | 3.55, 3.75 | 3.56, 3.61, 3.68 |
| A store's CPU for a version | 1.25, 1.16 | 1.42, 1.40, 1.42 |
| A worker's CPU for a version | 4.33, 4.31 | 5.40, 5.38, 5.67 |

**Time-to-fleet is 37% longer.** That is 21 to 22 times as fast as sending the full weights, so the benchmark now misses its aim of 25.
All of it comes after `publish` has returned. The likely cause is [hashing the whole buffer before the swap](bug-w2-old-hashes.md), on workers that
have one core each, but we did not profile it. Every version was exact, and the link's bytes and the workers' memory did not change.

## With 900 workers

`python -m benchmarks.fleet --profile fleet900 --versions 6 --seed 1 --precision bf16 --concentrated-every 0 --compare none`, in turn, on the same kind of machine.
Each run has seven deltas, and kills 180 workers, 69 of them in mid-transfer. The workers share the cores, so the times mostly measure CPU.

| Three runs each | e7a5425 | 6573f3b |
|---|---|---|
| Time-to-fleet, median | 6.44, 6.51, 6.17 s | 7.76, 7.78, 7.77 s |
| Worst | 6.98, 7.31, 6.94 s | 8.27, 8.42, 8.38 s |
| A killed worker serves again, at worst | 48, 51, 47 s | 50, 50, 51 s |
| Link bytes over a delta's, towards the region | 1.071, 1.072, 1.071 | 1.072, 1.073, 1.077 |
| The same both ways, where the benchmark's aim is 1.1 | 1.126, 1.128, 1.128 | 1.124, 1.131, 1.133 |
| A relay's copies | 2.09 | 2.09 |

**Time-to-fleet is 21% longer.** Of some 190,000 rollouts in each run, none was wrong or failed, and 0.00% were refused.
