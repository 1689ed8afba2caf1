# What the fixes cost

Each bug's page says what its own fix cost, in availability and in formats. This is the sum. [What changed](changed-formats.md) lists the formats and protocols.

`python -m benchmarks.fleet --profile standin --versions 4 --seed 1 --compare none`, in turn, on a 32-core AMD EPYC VM that ran nothing else.
Each run has only three deltas.

| Seconds, in each of three runs | e7a5425 | 8a99d39 |
|---|---|---|
| Median time-to-fleet | 3.70, 3.69, 3.83 | 4.95, 5.26, 4.87 |
| Worst | 3.79, 4.05, 4.19 | 5.35, 5.34, 5.05 |
| `publish` blocks, median | 3.5, 3.4, 3.6 | 3.4, 3.8, 3.5 |
| A store's CPU for a version | 1.28, 1.24, 1.31 | 1.52, 1.44, 1.44 |
| A worker's CPU for a version | 4.34, 4.27, 4.34 | 5.61, 5.55, 5.34 |
| Link bytes over a delta's | 1.066, 1.067, 1.066 | 1.065, 1.064, 1.063 |

**Time-to-fleet is 34% longer.** That is 21 to 23 times as fast as sending the full weights, so the benchmark now misses its aim of 25. Earlier in the work, 6cdd971 took 5.1 to 5.3 s.
All of it comes after `publish` has returned. The likely cause is [hashing the whole buffer before the swap](bugs/w2-old-hashes.md), on workers that
have one core each, but we did not profile it. Every version was exact, no rollout was refused, and the workers' memory did not change.

## Under faults

The same with `--scenario faults`, and without `--versions`. It freezes or kills a node in mid-transfer ten times.

| Three runs each | e7a5425 | 0fea309 |
|---|---|---|
| Time-to-fleet with no fault, median | 4.03, 3.48, 3.67 s | 4.58, 4.97, 4.86 s |
| With a relay killed | 4.13, 4.04, 4.33 s | 5.49, 5.18, 4.90 s |
| With a member of etcd killed | 4.30, 4.03, 4.48 s | 5.88, 5.55, 8.47 s |
| A killed worker serves again | 39, 38, 38 s | 39, 40, 41 s |

Of 46,000 to 50,000 rollouts in each run, none was wrong or failed, and 0.00% were refused. The only limit that 0fea309 missed is the aim of 25 times.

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

## What now waits or refuses

- A first start needs every store, and a store with an empty disk doesn't count until it has heard from all the others ([L2](bugs/l2-empty-disk.md)).
- A swap waits for two stores to have saved the commit ([W3](bugs/w3-step-back.md)).
- With a bucket, a commit takes two steps, and a store that starts waits for the bucket to answer or fail ([L7](bugs/l7-bucket-mark.md)).
- `restore` refuses without two stores that kept their disks, unless it is given `--accept-loss`.
- `publish` raises where it used to send a keyframe that nobody had asked for.
- Engines refuse dtypes, caches and options with which a tag would not be true.
- `rotate switch` and `retire` refuse while a node can't load its keys ([more](bugs/x-keys-that-do-not-load.md)), and a worker refuses while it makes deleted buffers again ([H21](bugs/h21-emptied-shared-memory.md)).
- vLLM is refused if it speculates on a CPU ([more](bugs/x-vllm-request-options.md)).
