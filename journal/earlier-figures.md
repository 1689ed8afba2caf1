# Earlier figures

This was the page of benchmarks at 6cb05e6, before [the faster kernel](kernel-speed.md). [The benchmarks](../docs/benchmarks.md) have the current figures.

The latest of each figure, with the misses in **bold**. The journal has the earlier ones, and the reasons.
Unless they say otherwise, all are from e7a5425 or before. Later fixes made `standin`'s time-to-fleet [34% longer, and `fleet900`'s 21%](cost-of-correctness.md).

*Time-to-fleet* runs from the call of `publish` until the last worker answers a rollout from that version.
Unless it says otherwise, a run has synthetic weights with 3% changed, a fresh seed, TLS and rollouts, and
every answer and every worker's bytes were checked and right. Links and NICs shrink with the model, so that
the full weights would take 112 s. Round trips are 40, 90 and 150 ms.

By default the model is BF16 with FP32 norms and routers, and every fifth step of a steady run has all its changes in
a few tensors.
`--precision bf16 --concentrated-every 0` gives plain BF16 with even changes, for comparisons with the older code. [More](uneven.md).

- **Xeon** is a 32-core Sapphire Rapids VM, shared with other work, so its times are pessimistic.
- **EPYC** is a 32-core AMD VM that ran nothing else.
- Where a run didn't record its commit, "by" names the one that wrote it up.

**Nothing has run at 140 GB, or on a GPU.** The [last section](#not-measured-again-with-the-mesh) has a projection.

## On separate machines

`python -m benchmarks.machines` on EPYC virtual machines, at 8e4d657: 700 MB, one region behind 50 Mbit/s and 90 ms, a machine with one core for each
worker, and a version every 10 s. **It is one run.** None of 1.1 million answers or 6,278 whole buffers was wrong.

| | Versions | Time-to-fleet: median; worst | A relay's copies |
|---|---|---|---|
| 10 workers | 6 | 1.84; 2.05 s | 1.7 |
| Those 10, while 290 more start | 5 | 3.13; 3.31 s | 2.05 |
| 300 workers | 13 | 2.09; 2.99 s | 2.05 |

So 300 workers take 1.14 times as long as 10, where the aim is 1.2. Resampling gives 1.04 to 1.22, so that is close. The 290 new workers served after 46 s
at the median, and 56 s at worst. A delta cost the link 1.01 times its size, in packets of up to 60 kB, whose headers count for little.

| The region is cut off for 70 s, and misses seven versions | The link needs | All serve again after | Ratio; the aim is 1.5 | A relay's copies |
|---|---|---|---|---|
| 300 workers | 9.0 s | 11.8 s | 1.32 | 1.85 |
| 10 workers | 8.8 s | 10.3 s | 1.17 | 1.57 |

## 900 workers on one machine

`python -m benchmarks.fleet --profile fleet900 --versions 6 --compare none`, on the EPYC, with plain BF16: 28 MB, links of 2 Mbit/s, and seven deltas to a run.
The striped trees (334e68c) and the mesh (8e4d657) ran in turn. The workers share 24 cores, so the times mostly measure the machine. No rollout was refused.

| Three runs each | Trees | Mesh | Aim |
|---|---|---|---|
| Time-to-fleet, median | 9.16, 7.82, 8.08 s | 6.55, 7.04, 7.05 s: **0.87** of the trees' | 0.8 |
| Worst | 11.3, 9.1, 14.9 s | 8.0, 7.3, 7.3 s | no worse |
| Link bytes over a delta's, worst | **1.129, 1.129, 1.119** | **1.134, 1.140, 1.138** | 1.1 |
| A relay's copies, worst | 3.1, 3.1, **4.3** | 2.0, 2.2, 2.1 | 4 |
| The first keyframe | 33.8, 24.6, 24.1 s | 27.4, 32.1, 25.9 s | |
| Peak memory: a store; a relay; a worker | 77; 412; 163 MB | 95; 379; 156 MB | |

Each piece crossed once. The rest of the link's bytes are headers, control messages and packets that were sent again, on a delta of only 330 kB.
[Under faults](faults-at-900.md), at 8a99d39, the worst time-to-fleet was 8.2 s.

## The stand-in: 2.8 GB, 9 workers

`python -m benchmarks.fleet --profile standin --versions 5 --compare none`, on the EPYC, with plain BF16: three regions of three workers, a core for each process, and
links of 200 Mbit/s. The same two commits ran in turn, with four deltas to a run. The host starved the mesh's third run.

| Three runs each | Trees | Mesh | Aim |
|---|---|---|---|
| Time-to-fleet, median | 3.64, 3.61, 3.66 s | 3.78, 3.77, 5.34 s: **1.04** of the trees' | no slower |
| Worst | 3.82, 3.80, 3.84 s | 3.90, 4.06, 5.46 s | |
| `publish` blocks, median | 3.29, 3.42, 3.45 s | 3.58, 3.59, 5.19 s | |
| Link bytes over a delta's, worst | 1.071, 1.070, 1.069 | 1.062, 1.065, 1.062 | 1.1 |

The extra time is in `publish`, where the trainer uses about 5% more CPU. We have not profiled that. After it returns, the fleet takes 0.15 to 0.20 s, against the trees' 0.19 to 0.35.

## Uneven and dense deltas

`python -m benchmarks.fleet --scenario uneven --regions 2 --workers 6`, on an EPYC machine with 8 cores, at 8e4d657: 120 MB, behind links of 8.6 Mbit/s. It is one run, and
[the journal](mesh.md#dense-deltas-in-a-row-not-solved) has others. A delta is allowed 1.5 times its time on the wire, plus 3 s. Each cost a link 1.08 to 1.09 times its size.

| The delta | Allowed | Time-to-fleet |
|---|---|---|
| 4 MB of noise, spread evenly | 8.8 s | **9.9 s** |
| 4 MB together, at the start; in the middle | 8.7 s | 6.8; 5.6 s |
| 12 MB, spread evenly; together | 20.0 s | 13.4; 14.9 s |
| 20% changed | 12.8 s | **13.4 s** |
| 80% changed | 44.8 s | 31.6 s |
| Four of 50% in a row, 11 s apart, each allowed its queue | 26.1, 30.0, 35.4, 40.5 s | **28.3, 56.0, 44.9**, 33.6 s |

These figures are from before [the fix for dense deltas](bugs/t3-dense-deltas.md). At 8a99d39, in one run on crowded cores, every delta was within what it is allowed, at 1.08 to 1.09 times its size:
4 MB took 6.3 to 7.5 s, 20% took 8.2, 80% took 35.4, and those in a row 20.0 to 22.5. The trainer was slower there, so they hardly queued.

## Beside libtorrent

`python -m benchmarks.fanout real --workers N --versions 5`, on an EPYC machine with 8 cores, at 8e4d657: 2 MB over NICs of 32 Mbit/s. Both clocks run from the moment that the store has
data until the last worker has checked its last piece.

| Workers | weightrelay | libtorrent 2.1.1 | The machine's CPU time: ours; libtorrent's |
|---|---|---|---|
| 10 | 0.99 s | 0.89 s | 3.9; 0.8 s |
| 30 | 1.12 s | 1.01 s | 7.2; 2.7 s |
| 100 | **2.47 s** | 1.29 s | 17.6; 7.8 s |

Both send about the same bytes. At 100 workers the difference is CPU, since 17.6 s on 8 cores can't take less than 2.2 s. Within our clock are TLS, signatures, decoding
into 28 MB on each worker, and a debug line for each request. libtorrent does none of those. We have not profiled how our time divides among them.

## The promises, under faults

`make faults`, plain and with `--crowds`, `--gateway` and `--bucket`, and `make simulate`, on the Xeon, with fresh seeds. Disks there are in memory.

| At | Faults | Rollouts checked | Violations | Simulated schedules |
|---|---|---|---|---|
| 08547bb | 245 | 112,247 | 0 | 1,390, of which **1** failed. A worker refused for 80 ms, which 417f55a fixed. |
| fbe0463 | 109 | 48,443 | 0 | 1,215 |
| 6a46067, only `--crowds` | 31 | 18,584 | 0 | 160 |

Another 104 faults, struck in the middle of transfers of up to 800 MB, gave no wrong answer either. They showed two of [the known gaps](../docs/guarantees.md#6-within-30-seconds) in the 30 s.

## The codec

`make bench-codec ARGS="--folder DIR"`, on the Xeon while idle, at 9fb34b3: one run, 400 MB. The real updates are
GRPO steps. Speeds are times XOR + zstd-1's on the same core, to encode / apply. [More](classes.md#where-it-stands).

| Changed | Bits for each change | Over the entropy | XOR + zstd-1 | Our baseline | AVX-512 | AVX2 | Portable, as on arm64 |
|---|---|---|---|---|---|---|---|
| real, 1.5% | 6.50 | 3.4% | 20.96 | 10.26 | 1.49 / 1.33 | 1.19 / 1.38 | **0.61 / 0.41** |
| real, 3.8% | 5.69 | 1.9% | 18.69 | 8.57 | 2.60 / 2.15 | 1.94 / 2.09 | **0.93 / 0.58** |
| real, 10% | 4.90 | 1.2% | 15.85 | 7.14 | 3.95 / 2.70 | 2.42 / 2.48 | 1.30 / **0.70** |
| 0.5% | 6.90 | 7.9% | | 13.24 | **0.83** / 1.40 | **0.74** / 1.12 | **0.41 / 0.37** |
| 3% | 6.04 | 2.1% | | 8.89 | 2.01 / 2.04 | 1.69 / 1.90 | **0.88 / 0.57** |
| 30% | 4.44 | 0.9% | | 5.73 | 3.97 / 3.31 | 2.36 / 2.53 | 1.24 / **0.59** |
| 80% | 4.93 | 1.4% | | 5.71 | 2.77 / 1.37 | 1.46 / 1.03 | **0.67 / 0.22** |

The entropy is that given the base's exponent. XOR + zstd's bits are from [an earlier run](planes.md) on
the same files. Below 5 to 10% changed, our baseline encoded faster.

Keyframes of the real weights: `make bench-codec ARGS="--only keyframe --size 200MB --rounds 3 --folder DIR"`, one
core of the Xeon, by eae4dc0. We had hoped to encode at 2 GB/s. [More](keyframes.md#beside-zipnn).

| | Of raw | Encode / decode, GB/s |
|---|---|---|
| weightrelay | 66.68% | **1.55** / 2.65 |
| ZipNN 0.5.4 | 66.69% | 0.74 / 1.17 |
| zstd-1 | 78.23% | 0.77 / 0.70 |

## At full speed: 7 GB over 10 Gbit/s

`make bench-fleet PROFILE=slice ARGS="--versions 4 --compare stages"`, EPYC, by b95ddaa: a trainer and two workers
with 8 cores each. Folders were in memory, so no fsync is timed. [More](slice.md).

| Run | 1 | 2 | 3 | Aim |
|---|---|---|---|---|
| Time-to-fleet, median of three | 2.2 s | 2.1 s | 1.8 s | |
| Encoding alone | 0.88 s | 0.85 s | 0.85 s | |
| Encoding while the workers apply, on the same memory | 1.52 s | 1.72 s | 1.64 s | |
| The path's share of the codec's speed | **41%** | **41%** | **48%** | 70% |

Three runs at 446b842 took 1.59 to 1.88 s, or 46 to 55%.

What a region takes in over 150 ms: `make bench-link ARGS="intake --relays N --idle-s 3"`, EPYC, with folders in
memory. The aim is 9 Gbit/s, and it is missed: a relay's event loop is the limit. [More](transport.md).

| Gbit/s, in each run | One relay | Two | Four |
|---|---|---|---|
| A keyframe's pieces, 11 MB each | **4.7, 4.8** | **3.6, 4.2** | **2.2** |
| The same on new connections | **4.8, 4.4** | **4.0, 3.7** | **2.4** |
| A delta's pieces, 1.4 MB each | **2.7, 2.7** | **3.6, 3.5** | **3.1** |

## The gateway and the engines

All on four to six cores of the Xeon, under heavy load.

`make bench-gateway ARGS="latency --requests 400"`, by 216f101. The aim is 2 ms at the median and 10 at p99.
[More](gateway.md#what-it-adds).

| Added to a request, median / p99 | Streamed | Whole |
|---|---|---|
| 16 tokens | 0.88 / 2.15 ms | 1.98 / 3.40 ms |
| The same, beside 32 streams | 1.00 / 2.95 ms | **2.08** / 7.01 ms |
| 256 tokens, 80 µs apart | -1.46 / **11.2 ms** | **10.1 / 23.7 ms** |

`make bench-gateway ARGS=policies`, by 216f101: a paced stand-in for an engine, with time scaled, so this is a model.

| Engine time wasted at swaps, if the median rollout takes | 5 s | 40 s |
|---|---|---|
| Drain all | 49% | 66% |
| Drain for 10 s, and discard the rest | 19% | 49% |
| Drain for 10 s, and resume the rest as [segments](../docs/rollouts.md) | 10.5% | 11.6% |

`python -m benchmarks.engine_swaps KIND`, by b220be5: ten swaps of 269 MB on the CPU, with nothing to drain.

| Serving pause | [transformers](engines.md) | [SGLang](engines.md#sglang) | [vLLM](vllm.md#50-swaps-under-load) |
|---|---|---|---|
| Median; worst | 5.7; 7.7 ms | 169; 216 ms | 0.49; 1.28 s |

In two runs of 50 swaps and five kills (`python -m tests.engines.vllm_swaps`), all 2,106 of vLLM's samples had the
logprobs of the version in their tag.

## The RL example

`make example ARGS="--learning-rate X"`, six cores of the Xeon, by 8e01a15: 25 steps of GRPO on SmolLM2-135M, a 4-bit
release dithered back to BF16. One run each. [More](example.md).

| Learning rate | Reward, first and last five steps | Changed, mean | Delta over the model, mean |
|---|---|---|---|
| 1e-5 | 0.30 to 0.80 | 1.8% | 1/138 |
| 4e-5, the default | 0.32 to 0.87 | 5.2% | 1/56 |
| 1.6e-4, which cheats | 0.25 to 0.86 | 15.4% | 1/22 |

## Not measured again with the mesh

These figures are the striped trees'. [The journal](trees-measured.md) has their commands, machines and commits.

| | |
|---|---|
| 900 workers on as many machines, with 1.4 GB | 3.82 s at the median, and 5.48 s at worst |
| The same, as a relay and then a store are destroyed | 3.73; 6.36 s |
| The stand-in with 0.1% packet loss | 3.67; 4.62 s |
| The stand-in's links and data with XOR + zstd through nginx; with shardcast | 9.9 s; 138 s |
| A bucket behind the stores | within 5% of their own disks |
| 500 versions | No node's memory, disk or descriptors grew beyond its limit, with 8 workers. |

The figures for 7 GB above are the trees' too, but for what a region takes in.

**Projected** from those runs of `slice`, 16 threads encode a version of 140 GB in 10 to 13 s, and apply it in 8 to 11 s. **Simulated** with the mesh at that size,
300 such workers take [12.4 s](mesh-simulation.md#new-versions). No real run checks either.

## Before the fused passes and the pump

This was the page of benchmarks at fef97b2, which had the faster kernel, but not [the fused passes](fused-passes.md), [bundles](bundles.md) or [the pump](pump.md).
Each command ran three times on an idle 32-core EPYC VM (Zen 3).

### Time-to-fleet: 2.8 GB, 9 workers

*Time-to-fleet* runs from the call of `publish` until the last worker answers a rollout from that version.

The stand-in is a fiftieth of a model of 140 GB behind links of 10 Gbit/s. It has three regions of three workers, one core for each process, and links of 200 Mbit/s
with round trips of 40, 90 and 150 ms. The full weights would take 112 s. The weights are synthetic, in BF16 with FP32 norms and routers, and 3% change at each step.
A run has five deltas, of 27 to 33 MB, and the last has [all its changes in a few tensors](uneven.md). TLS is on, and rollouts run throughout.

`make bench-fleet PROFILE=standin ARGS="--versions 6 --seed 1 --compare stages,xor_zstd"`

| | Run 1 | Run 2 | Run 3 | Goal |
|---|---|---|---|---|
| Time-to-fleet, median | **3.93 s** | **4.42 s** | **4.92 s** | 3.0 s: 1.3 times the slowest stage, plus two round trips |
| Worst | 4.25 s | 4.92 s | 5.31 s | 1.5 times the median |
| XOR + zstd through nginx, with no TLS: median; worst of three deltas | 10.3; 11.7 s | 10.4; 10.5 s | 10.3; 12.2 s | |
| Times faster than that | **2.6** | **2.4** | **2.1** | 4 |
| Times faster than the full weights | 28.5 | 25.4 | **22.8** | 25 |
| Copies of a delta on a link | 1.00 | 1.00 | 1.00 | 1 |
| A link's bytes over a delta's, both ways and with headers, at worst | 1.075 | 1.075 | 1.069 | 1.1 |
| Copies that a relay sends, at worst | 1.56 | 1.55 | 1.62 | 4 |
| The first version, 1.9 GB over links ten times as fast | 38 s | 37 s | 43 s | |

Every worker's bytes were right. Of 57,312 rollouts none was wrong or failed, and under 0.01% were refused. A swap cut 23 of the 736 long ones short. The longest swap took 0.1 ms, with a
stand-in for the engine. At their peaks a worker held 5.9 GB, the publisher 3.1 GB beside the model, a store 164 MB and a relay 151 MB.

#### Where the time goes

These are medians from the same runs, in seconds. Coding, sending and applying overlap.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `publish` blocks | 2.83 | 3.23 | 3.05 |
| From then until the first worker serves | 0.89 | 0.87 | 0.92 |
| From the first worker to the last | 0.20 | 0.46 | 0.67 |
| Each stage alone: encoding | 2.06 | 2.07 | 2.04 |
| The link | 1.45 | 1.47 | 1.45 |
| Applying | 1.53 | 1.59 | 1.54 |

The trainer's one core sets the pace. It is busy for 99% of `publish`, which takes 1.4 to 1.6 times as long as encoding alone. After that, the commit travels and
each worker hashes its whole buffer before it swaps. We have profiled neither part.

### 900 workers

The model is 28 MB, a delta 0.36 MB, and each of three links 2 Mbit/s. The workers share the cores, so the times mostly measure the machine. A run has five deltas, kills 90 workers and starts them again,
so each delta goes to 810 to 900 workers. Control traffic is shaped on the links, and not on the NICs.

`make bench-fleet PROFILE=fleet900 ARGS="--versions 4 --seed 1 --compare none"`

| | Run 1 | Run 2 | Run 3 | Goal |
|---|---|---|---|---|
| Time-to-fleet: median; worst | 7.1 to 8.4 s | 7.97; 8.48 s | 7.40; 8.17 s | never over 30 s |
| A link's bytes over a delta's, both ways and with headers, at worst | | **1.130** | **1.118** | 1.1 |
| The same, only towards the region | | 1.076 | 1.070 | |
| Copies that a relay sends, at worst | | 2.44 | 2.44 | 4 |
| A killed worker serves again, at worst | | 50 s | 48 s | 90 s |

We stopped run 1 at a limit of 330 s, after four exact deltas and before its report. Its host starved it, and the others took 319 and 317 s.
In those two every worker's bytes were right. Of 347,224 rollouts none was wrong or failed, and under 0.01% were refused.

### Sizes and speeds

`make bench-codec ARGS="--folder DIR --size 200MB --seed 1"`

The real rows are five checkpoints of 3.5 MB from one GRPO run, which are not in this repository. Their pairs are 1, 2, 4 and 12 steps apart, and are repeated to 200 MB for timing. The other rows are
synthetic. Speeds are GB of weights a second, to encode / apply, on one core and without hashing. The table has the range of the three runs.
"128 bits" is the portable kernel, which arm64 runs, timed here on x86.

| Changed | Bits for each change | Over the entropy | XOR + zstd-1's bits | Speed with AVX2 | With 128 bits | XOR + zstd-1's |
|---|---|---|---|---|---|---|
| real, 1.5% | 6.58 | 4.6% | 20.96 | 2.1–2.5 / 3.2–3.8 | **1.1–1.3** / **1.9–2.2** | 1.2–1.5 / 2.1–2.5 |
| real, 2.3% | 6.16 | 3.4% | 20.09 | 2.4–2.5 / 3.5–3.7 | 1.3 / 2.0–2.1 | 1.1 / 1.8–2.0 |
| real, 3.8% | 5.74 | 2.6% | 18.69 | 2.2–2.4 / 3.2–3.6 | 1.2 / 1.8–2.1 | 0.8 / 1.3–1.6 |
| real, 10% | 4.92 | 1.6% | 15.85 | 1.7–1.8 / 2.9 | 1.0 / 1.7 | 0.4 / 1.0 |
| 0.5% | 7.14 | **12.1%** | 20.69 | **2.1–2.2** / **3.4–3.5** | **1.2** / **2.0–2.1** | 2.6 / 3.6–3.8 |
| 1.5% | 6.55 | 5.6% | 20.60 | 2.2 / 3.5–3.6 | **1.2** / **2.1** | 1.5 / 2.4–2.5 |
| 3% | 6.10 | 3.5% | 19.11 | 2.2 / 3.4–3.5 | 1.2 / 2.0 | 0.9 / 1.7 |
| 10% | 5.17 | 2.0% | 15.51 | 1.6 / 2.7–2.8 | 0.9–1.0 / 1.7 | 0.4 / 1.0 |
| 30% | 4.46 | 1.4% | 11.35 | 1.1 / 2.0 | 0.6 / 1.1 | 0.3 / 0.7 |
| 80% | 4.95 | 1.6% | 8.36 | 0.6 / 1.1 | 0.3 / **0.6** | 0.2 / 0.9 |

The entropy is that given the base's exponent, and the goal is to be within 10% of it. A speed is bold where it is below XOR + zstd's. At 3% changed a delta is 1.1% of the model.

| A keyframe of the real weights | Of the raw size | Encode / decode, GB/s |
|---|---|---|
| weightrelay | 66.7% | 2.1–2.2 / 3.7–3.8 |
| zstd-1 | 78.2% | 0.8 / 0.85 |

### The two passes, on many threads

The publisher's pass copies, checks, hashes and codes each chunk. The worker's decodes and hashes it. In "uneven", 3 tensors in 10 are frozen, 2 change in a few rows, and 1 changes nearly everywhere.

`python -m benchmarks.codec.passes --size 1.5GB --rounds 1 --seed 1 --threads 1 --threads 8 --threads 16`

| GB/s, range of three runs | Publisher: 1 thread | 8 | 16 | Worker: 1 thread | 8 | 16 |
|---|---|---|---|---|---|---|
| 3%, AVX2 | 1.31–1.41 | 7.9–9.3 | 13.1–14.8 | 1.70–1.86 | 10.1–12.5 | 17.6–20.2 |
| 3%, 128 bits | 0.62–0.66 | 4.5–4.8 | 7.4–8.5 | 0.87–0.92 | 5.8–6.2 | 9.9–12.4 |
| uneven, AVX2 | 0.89–0.91 | 6.0–6.4 | 8.9–9.6 | 1.34–1.39 | 8.6–10.0 | 14.5–14.8 |
| uneven, 128 bits | 0.50–0.53 | 3.8–3.9 | 5.4–6.3 | 0.71–0.84 | 5.3–6.1 | 9.0–10.3 |

Projected to 140 GB on 16 threads with AVX2, the publisher's pass takes **9.5 to 10.7 s** and the worker's 6.9 to 8.0 s. The goal for a host that holds it all is 8 s from end to end.
The worker's figure leaves out the transfer and the hash before the swap, so expect it to miss that too.

## The stand-in before the quicker hash

`make bench-fleet PROFILE=standin ARGS="--versions 5 --seed 1 --compare stages,xor_zstd"`

These three runs are of d2aefb6's code. [Later ones](last-piece.md#old-and-new-on-one-vm) time it in turn with what followed.
The last release ran once, between runs 1 and 2. The comparisons ran once, with run 1. XOR + zstd through nginx, with no TLS, took 10.01 s at the median of three deltas, and 10.06 s at worst.

| | Run 1 | Run 2 | Run 3 | The last release | Goal |
|---|---|---|---|---|---|
| Time-to-fleet, median | **3.10 s** | **2.85 s** | **2.82 s** | **5.13 s** | 2.42 s: 1.3 times the slowest stage, plus two round trips |
| Each delta, s | 3.15, 2.82, 3.38, 3.05 | 3.16, 2.62, 2.75, 2.94 | 3.18, 2.73, 2.87, 2.77 | 5.06, 4.83, 5.19, 5.22 | 1.5 times the median |
| Times faster than XOR + zstd | **3.2** | **3.5** | **3.5** | **2.0** | 4 |
| Times faster than the full weights | 36 | 39 | 40 | **22** | 25 |
| Copies of a delta on a link | 1.00 | 1.00 | 1.00 | 1.00 | 1 |
| A link's bytes over a delta's, both ways and with headers, at worst | 1.060 | 1.061 | 1.060 | 1.063 | 1.1 |
| Copies that a relay sends, at worst | 1.72 | 1.73 | 1.76 | 1.55 | 4 |
| The first version, 1.9 GB over links ten times as fast | 33 s | 22 s | 22 s | 35 s | |
| Peak memory, MB: a worker | 5,842 | 5,839 | 5,865 | 5,926 | 6,080 |
| The publisher, beside the model | 3,050 | 3,237 | **3,316** | 2,988 | 3,280 |
| A store; a relay | 316; 389 | 429; 311 | 428; 323 | 171; 152 | 500 |

Every worker's bytes were right. Of 47,204 rollouts none was wrong, failed or refused. A swap cut 15 of the 583 long ones short. The longest swap took 0.4 ms, with a stand-in for the engine.

### Where its time went

These are medians from the same runs, in seconds since the call. Coding, sending and applying overlap.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Coding has ended | 2.23 | 2.05 | 2.09 |
| `publish` returns | 2.28 | 2.10 | 2.15 |
| The workers have the last piece | 2.31 | 2.14 | 2.20 |
| The last worker has swapped | 3.06 | 2.83 | 2.80 |

Alone, encoding takes 1.63 s, the link 1.50 s and applying 1.47 s. Encoding takes 2.12 s while nine workers apply on the same machine, so sharing the machine explains most of the trainer's loss.
The last worker swaps 0.5 to 1.0 s after the last piece. [It waits for nothing in that time](last-piece.md): it has 0.1 to 0.6 s of decoding left, and then reads every byte again in 0.2 s.
The same decoding takes 1.45 s on one of this VM's cores and 2.06 s on another, and the fleet waits for the slowest.

## Before the last measurements

These sections were in the benchmarks at b2f9bd89, until [they were measured again](last-figures.md). Unless they say otherwise, the machine was an idle 32-core Zen 3 VM.

### 900 workers on one machine

The model is 28 MB, a delta 0.36 MB, and each of three links 2 Mbit/s. The workers share the cores, so the times mostly measure the machine. A run kills 90 workers and starts them again.
Control traffic is shaped on the links, and not on the NICs.

`make bench-fleet PROFILE=fleet900 ARGS="--versions 4 --seed 1 --compare none"`

| | One run, on a VM whose host was busy | Goal |
|---|---|---|
| Time-to-fleet: median; worst | 7.98; 9.15 s | never over 30 s |
| A link's bytes over a delta's, both ways and with headers, at worst | **1.154** | 1.1 |
| The same, only towards the region | 1.082 | |
| Copies that a relay sends, at worst | 2.21 | 4 |
| A killed worker serves again, at worst | 46 s | 90 s |

Every worker's bytes were right. Of 187,343 rollouts none was wrong or failed.

### What one node forwards

A node with four cores receives, checks and forwards pieces, with TLS, on loopback and with no disk. It ran three times, alternately with the last release.

`taskset -c 0-7 python -m benchmarks.forwarding --against CHECKOUT`

| | Pieces of 1.4 MB | Of 11 MB | Goal |
|---|---|---|---|
| Gbit/s | **10.5, 11.4, 12.1** | **14.8, 13.5, 12.5** | 25 |
| The last release's | 2.3, 2.2, 2.3 | 2.5, 2.5, 2.7 | |
| Times faster, by medians | **5.0** | **5.4** | 6 |
| Processor seconds for a GB | **2.73, 2.50, 2.34** | **2.02, 2.21, 2.33** | 1.3 |
| The last release's | 4.03, 4.16, 4.02 | 3.50, 3.59, 3.37 | |

### Very many tensors

`python -m benchmarks.experts` publishes 287 MB in 100 tensors and in 140,000. These are the seconds from the call until a worker serves a delta, each the median of one run.
The whole cluster had 8 cores of a busy machine. The goal is at most 1 s more for the many. [The journal](many-tensors.md#the-third-design) has the other runs.

| Given as | 100 tensors | 140,000 |
|---|---|---|
| numpy arrays | 0.50 | 0.83 to 0.94, in three runs |
| A state dict | 0.55 | 1.49 |
| A folder | | **2.02** |
| A module | | **4.15** |
| A state dict, on a slower machine | 0.99 | **2.45** |
| FP32 masters, on that machine | 1.18 | **3.79** |

### Time-to-fleet: 2.8 GB, 9 workers

*Time-to-fleet* runs from the call of `publish` until the last worker answers a rollout from that version.

The stand-in is a fiftieth of a model of 140 GB behind links of 10 Gbit/s. It has three regions of three workers, one core for each process, and links of 200 Mbit/s
with round trips of 40, 90 and 150 ms. The full weights would take 112 s. The weights are synthetic, in BF16 with FP32 norms and routers, and 3% change at each step.
A run has four deltas of 33 MB, whose changes are spread over the whole model. TLS is on, and rollouts run throughout.

`make bench-fleet PROFILE=standin ARGS="--versions 5 --seed 7919 --compare stages,xor_zstd"`

The three runs are from one VM, and the comparisons ran once, after run 1. XOR + zstd through nginx, with no TLS, took 9.62 s at the median of three deltas, and 11.52 s at worst.

| | Run 1 | Run 2 | Run 3 | Goal |
|---|---|---|---|---|
| Time-to-fleet, median | **3.13 s** | **2.68 s** | **3.07 s** | 2.3 s: 1.3 times the slowest stage, plus two round trips |
| Each delta, s | **7.65**, 2.81, 2.97, 3.30 | 2.61, 2.96, 2.76, 2.59 | 3.09, 3.04, 3.33, 2.63 | 1.5 times the median |
| Times faster than XOR + zstd | **3.1** | **3.6** | **3.1** | 4 |
| Times faster than the full weights | 36 | 42 | 37 | 25 |
| Copies of a delta on a link | 1.00 | 1.00 | 1.00 | 1 |
| A link's bytes over a delta's, both ways and with headers, at worst | 1.068 | 1.060 | 1.061 | 1.1 |
| Copies that a relay sends, at worst | 1.64 | 1.68 | 1.64 | 4 |
| The first version, 1.9 GB over links ten times as fast | 22 s | 23 s | 22 s | |
| Peak memory, MB: a worker | 5,855 | 5,868 | 5,863 | 6,080 |
| The publisher, beside the model | 3,216 | 3,213 | 3,227 | 3,280 |
| A store; a relay | 418; 380 | 420; 390 | 440; 390 | 500 |

Every worker's bytes were right. Of 48,766 rollouts none was wrong, failed or refused. A swap cut 14 of the 613 long ones short. The longest swap took 0.4 ms, with a stand-in for the engine.

#### Where the time goes

These are medians from the same runs, in seconds since the call. Coding, sending and applying overlap.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Coding has ended | 2.33 | 1.99 | 2.21 |
| `publish` returns | 2.39 | 2.05 | 2.27 |
| The workers have the last piece | 2.45 | 2.09 | 2.33 |
| The last worker has swapped | 3.10 | 2.66 | 3.03 |

Alone, encoding takes 1.55 s, the link 1.44 s and applying 1.38 s. Encoding takes 1.80 s while nine workers apply on the same machine, so sharing the machine explains part of the trainer's loss.
The last worker usually swaps 0.4 to 0.9 s after the last piece. [It waits for nothing in that time](last-piece.md): it has decoding left, and then reads every byte again.
A VM's cores differ in speed, and the fleet waits for the slowest.

The slow delta of run 1 lost its time on a link: its last piece crossed 4.5 s after the commit. It was the first since the links had been slowed to their own rate. [The cause is not known](last-piece.md#old-and-new-on-one-vm).

#### On other VMs

Each row is one run on a VM of its own, with `--seed 1`. The last release took **5.13 s** in [one such run](earlier-figures.md#the-stand-in-before-the-quicker-hash).

| Deltas | The VM's host | Time-to-fleet: median; worst | |
|---|---|---|---|
| 4 | quiet | **3.19**; 3.31 s | **3.3** times as fast as XOR + zstd there |
| 5 | busy | **3.55**; 3.98 s | |
| 4 | busy | **3.57**; 3.75 s | |
| 25 | busy | **3.39**; 4.78 s | The publisher peaked at 3,027 MB, a store at 340 and a relay at 411. |

The 25 deltas include two compactions, a keyframe that crosses the links, and five deltas with all their changes in a few tensors. Those five took 2.62 to 3.47 s.
In the first and the last of these runs together, every worker's bytes were right, and none of 89,170 rollouts was wrong or failed.

### A delta of 1.6 GB over 10 Gbit/s

This is the size of a delta of 140 GB. It goes from three stores to two relays over a round trip of 150 ms, and the time ends when both have checked and written it.
All five share one disk, and the link is emulated on the same machine, an EPYC VM of 32 cores with AVX-512 that ran nothing else. Each row ran once, and every byte was right.

`python -m benchmarks.link.delta 3 3 3 3 90`, whose numbers are the rests in seconds

| Seconds; copies sent | On new connections | After 3 s of rest | After 90 s | Goal |
|---|---|---|---|---|
| No loss | **3.84**; **1.31** | **2.24, 2.98, 2.48, 2.01**; 1.05 | **2.10**; 1.05 | 1.8; 1.1 |
| No loss, again | **4.43**; **1.17** | **2.33, 2.18, 2.77**; 1.05 | | 1.8; 1.1 |
| `--loss 0.001` | **5.03**; **1.11** | **3.48, 4.01, 2.89**; 1.05 | | 2.1; 1.1 |

With no loss, one relay or the other has every piece after 1.9 to 2.1 s, and workers can take it from there. The rest is the relays' copies to each other.

### Publishing

Each row is one run of three deltas. The stores share one disk, as real ones don't.

`python -m benchmarks.ranks --versions 3 OPTIONS`

| Options | Weights | `publish`: median (range) | | Goal |
|---|---|---|---|---|
| `--hidden 6144 --layers 1` | 0.96 GB | 0.85 s (0.85 to 0.88) | | |
| `--hidden 6144 --layers 16 --ranks 16` | 15.4 GB | 2.14 s (2.11 to 2.29) | **2.5 times** one rank's | 1.5 times |
| `--layers 7 --threads 16 --kernel`, with `TMPDIR=/dev/shm` | 12 GB | 0.86 s (0.84 to 0.88) | **69%** of the bare kernel's speed | 85% |

The 16 ranks had coded their shards after 1.72 s, and bare writes of that delta's three copies take this disk 1.49 s.
In the last row the stores keep their pieces in memory.

### A whole worker

A worker has 20 GB and 16 threads, and fetches from two relays over TLS. Each row is from one run. The restart's ran earlier code, on a VM whose host was busy. The last column is a projection.

`python -m benchmarks.worker --size-gb 20 --threads 16,8`

| | 20 GB | Goal | Projected to 140 GB |
|---|---|---|---|
| A version, median of three | 1.45 s (1.22 to 1.50) | | **10.2 s**, against a goal of 8 |
| Its speed, as a share of the bare kernel's | **70%** | 85% | |
| A restart, one version behind | 3.26 s, and 4.96 s on 8 threads | 3.9 s on 16 | **19 s**, against a goal of 15 |

## 141 GB before packs

The model has Llama 70B's shapes. It goes from 16 trainers through three stores and two relays to one replica of 12 hosts, under rollouts and with TLS. Each is a shared EPYC VM of 8 cores, and for each run we chose the 33 quickest of 38.
The link has a round trip of 150 ms and a cap of 10 Gbit/s, but **these machines carry only about 3 Gbit/s over it**. Packets are up to 60 kB.

Their disks can't hold a real keyframe, so nearly all weights have one value. A delta has its real size, 1.65 GB with 3% changed, but **a keyframe has 2.1 GB and not 94**. A run has 20 deltas and two compactions.
Run 2 has later code and much busier machines. [The journal](three-stores.md) has the method and three shorter runs.

`python -m benchmarks.machines.large plan full --flat --one-chain --deltas 20 --setting keyframe_every=9 --bare-rounds 4 ...`, then `run` and `report`

| | Run 1 | Run 2 | Goal |
|---|---|---|---|
| Time-to-fleet: median; worst | **6.73**; 9.46 s | **9.17**; 13.52 s | 3 s |
| The same bytes in plain TCP over the link, median of three | 4.17 s | 5.38 s | |
| Time-to-fleet over that | 1.61 | 1.71 | 2 |
| Plain TCP over all of a delta's hops at once | 5.55 s | 9.18 s | |
| Copies that arrive over the link, at worst | 1.003 | 1.006 | 1.1 |
| Copies that the stores send, with what is dropped: median; worst | 1.02; **1.23** | **1.15**; **1.28** | 1.1 |
| Hosts' buffers checked by SHA-256; wrong | 252; 0 | 252; 0 | |
| Rollouts; refused | 11,332; 0 | 15,715; 0 | |
| `publish`, over that of one machine with a 16th of the weights | **3.1** | | 1.5 |
| The first version; a store's compaction | 35; 170 s | 43; 225 s | |

| Medians, in seconds since the call | Run 1 | Run 2 |
|---|---|---|
| The first piece has crossed | 0.37 | 0.49 |
| The first rank has coded; the last | 1.09; 2.40 | 1.00; 2.53 |
| Every piece is on two stores | 4.32 | 6.75 |
| `publish` returns | 4.57 | 7.11 |
| The last piece has crossed; has reached its host | 6.17; 6.22 | 8.59; 8.73 |
| All hosts have swapped | 6.69 | 9.13 |

On run 1's machines, a real first keyframe of 18.8 GB (`--layers 16`, without `--flat`) had crossed after 40.3 s, and was served after 45.6. At the rate of plain TCP there it would cross in 47 s, and at a true 10 Gbit/s in 15.

## Before the final measurements

These sections were the page of benchmarks at 3b9f1ba2, in full. A heading says "before packs" where its code is older than packs. So is the code of the long rollouts, the load into vLLM, the training steps, the cold regions, and every start except those from peers.
"The last release" is 6cb05e6 in the stand-in's table, "the release before the last" is e7a5425, and "the first version" is 9cd58aa. [Last figures](last-figures.md) has those runs.

Unless a section says otherwise, the machine is an idle 32-core AMD EPYC VM (Zen 3) with 128 GB, which has AVX2 and no AVX-512. A figure that misses its goal is in **bold**.

### The stand-in before packs

*Time-to-fleet* runs from the call of `publish` until the last worker answers a rollout from that version.

The stand-in is a fiftieth of a model of 140 GB behind links of 10 Gbit/s. It has three regions of three workers, one core for each process, and links of 200 Mbit/s
with round trips of 40, 90 and 150 ms. The full weights would take 112 s. The weights are synthetic, in BF16 with FP32 norms and routers, and 3% change at each step.
A run has four deltas of 33 MB, whose changes are spread over the whole model. TLS is on, and rollouts run throughout.

`make bench-fleet PROFILE=standin ARGS="--versions 5 --seed 60217 --compare stages,xor_zstd"`

The three runs are from one VM, [in turn](last-figures.md#the-stand-in) with the last release and with the first version, which has no TLS.
XOR + zstd through nginx, also with no TLS, ran once, after run 1. It took 10.14 s at the median of three deltas, and 12.94 s at worst.

| | Run 1 | Run 2 | Run 3 | Goal |
|---|---|---|---|---|
| Time-to-fleet, median | **2.94 s** | **2.95 s** | **3.02 s** | 2.3 s: 1.3 times the slowest stage, plus two round trips |
| Each delta, s | 2.98, 2.90, 3.26, 2.87 | 2.80, 3.43, 3.00, 2.91 | 2.87, 3.19, 2.95, 3.09 | 1.5 times the median |
| The last release, median of three deltas | 4.51 s | 5.23 s | 4.61 s | |
| The first version, likewise | 6.90 s | 6.91 s | 6.63 s | |
| Times faster than XOR + zstd | **3.4** | **3.4** | **3.4** | 4 |
| Times faster than the full weights | 38 | 38 | 37 | 25 |
| Copies of a delta on a link | 1.00 | 1.00 | 1.00 | 1 |
| A link's bytes over a delta's, both ways and with headers, at worst | 1.060 | 1.060 | 1.059 | 1.1 |
| Copies that a relay sends, at worst | 1.62 | 1.63 | 1.68 | 4 |
| The first keyframe, 1.9 GB over links ten times as fast | 22 s | 22 s | 22 s | |
| Peak memory, MB: a worker | 5,861 | 5,848 | 5,857 | 6,080 |
| The publisher, beside the model | 3,213 | 3,174 | 3,201 | 3,280 |
| A store; a relay | 430; 412 | 440; 368 | 418; 421 | 500 |

Every worker's bytes were right. Of 47,806 rollouts none was wrong, failed or refused. A swap cut 17 of the 569 long ones short. The longest swap took 0.3 ms, with a stand-in for the engine.

#### Its stages before packs

These are medians from the same runs, in seconds since the call. Coding, sending and applying overlap.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Coding has ended | 2.14 | 2.12 | 2.08 |
| `publish` returns | 2.21 | 2.19 | 2.15 |
| The workers have the last piece | 2.27 | 2.22 | 2.19 |
| The last worker has swapped | 2.93 | 2.92 | 2.98 |

Alone, encoding takes 1.56 s, the link 1.53 s and applying 1.42 s. Encoding takes 1.97 s while nine workers apply on the same machine, so sharing the machine explains most of the trainer's loss.
The last worker swaps about 0.7 s after the last piece. [It waits for nothing in that time](last-piece.md): it has decoding left, and then reads every byte again.
A VM's cores differ in speed, and the fleet waits for the slowest.

#### Its faults before packs

With `--scenario faults`, one node is frozen or killed in the middle of each version. This is time-to-fleet in one run on the same VM. Its median with no fault was 3.02 s, and the goal is at most 2 s more.

| The node | Frozen | Killed |
|---|---|---|
| A store, while the trainer uploads | 3.28 s | 3.38 s |
| A store, while it sends to relays | 3.13 s | 3.22 s |
| A relay | 3.81 s | 4.13 s |
| etcd's leader, just before the commit | 3.76 s | 3.84 s |
| Another member of etcd | 3.06 s | 3.16 s |
| A worker; the time is the others' | 2.91 s | 2.70 s |

Every worker's bytes were right, and none of 43,965 rollouts was wrong, failed or refused. A frozen relay's link carried 1.45 times the delta, and a killed one's 1.13.

### 141 GB with packs

The model has Llama 70B's shapes. It goes from 16 trainers through three stores and two relays to one replica of 12 hosts, under rollouts and with TLS. Each is a shared EPYC VM of 8 cores.
The link has a round trip of 150 ms and a cap of 10 Gbit/s, but **these machines carried only about 2 Gbit/s over it**, and other tenants took 62% of the slowest trainer's cores. Packets are up to 60 kB.

Their disks can't hold a real keyframe, so nearly all weights have one value. A delta has its real size, 1.65 GB with 3% changed, but **a keyframe has 2.1 GB and not 94**.
This is one run of eleven deltas, and [the journal](where-the-time-goes.md#again-with-packs) says where the time went.

`python -m benchmarks.machines.large plan full --flat --deltas 11 --no-until-compacted --every-s 15 --bare-rounds 4 ...`, then `run` and `report`

| | | Goal |
|---|---|---|
| Time-to-fleet: median; worst | **9.22**; 13.50 s | 3 s |
| The same bytes in plain TCP over the link alone | 7.4, 5.6 and 6.2 s | |
| Plain TCP over all of a delta's hops at once | 7.7, 8.3 and 11.4 s | |
| Time-to-fleet over that, by medians | 1.11 | 1.3 |
| Copies that arrive over the link: median; the first delta | 1.00; **1.25** | 1.1 |
| Hosts' buffers checked by SHA-256; wrong | 144; 0 | |
| Rollouts; refused | 2,173; 0 | |

**A real keyframe of 94 GB** ran [once](real-keyframe.md), with each store's disk striped over eleven small machines, which set its times. It was served after 420 s, and 30 deltas and a compaction followed, with a store and a host replaced.
Nothing was wrong or lost, and no store took over 1.3 GB of memory. The replaced host needed **350 s**. The fix for that has run only at a small size.

#### Three regions before packs

This run predates packs. The weights with the small keyframe go to three regions, each with such a link, two relays and a replica of 12 hosts. **Nothing was wrong or lost, but whole replicas met the goal of 10 s only 13 times of 32.**
In the same run, plain TCP needed 6.8 and 9.3 s for a delta's bytes over the three links, and 11.4 and 12.6 s over all of its hops at once.

This is one run on 61 shared VMs as they came, with quick ones as stores and relays. Versions are at least 40 s apart, and there is no compaction. A frozen node is stopped for 20 s. A destroyed one falls silent with its machine, and starts empty 20 to 29 s later.

`python -m benchmarks.machines.large plan full --flat --regions 3 --replicas 3 --deltas 12 --every-s 40 --no-until-compacted --bare-rounds 3 --fault 'destroy store-1 4 600 20' ...`, then `run` and `report`

Times are in seconds since the call. Those in brackets are of a replica that had lost a host, and so refused rollouts until that was back.

| Version | Fault | It struck at | Share of its pieces that the node had | `publish` returns | Region 1 serves | Region 2 | Region 3 |
|---|---|---|---|---|---|---|---|
| 2 | None | | | 9.7 | 11.7 | 12.7 | 12.1 |
| 3 | None | | | 7.8 | 9.1 | 10.3 | 9.7 |
| 4 | None | | | 5.9 | 9.1 | 8.6 | 9.1 |
| 5 | A store is destroyed | 2.7 | 39% | 6.9 | 9.7 | 9.1 | 10.9 |
| 6 | A second store is frozen, while the first is still refilling | 2.8 | 37% | **31.2** | **31.9** | **31.6** | **31.7** |
| 7 | A relay of region 2 is destroyed | 3.4 | 37% | 7.3 | 8.9 | 10.3 | 9.1 |
| 8 | A relay of region 3 is frozen | 4.5 | 36% | 7.4 | 8.5 | 8.5 | 10.5 |
| 9 | A host of region 2 is destroyed | 2.3 | 30% | 5.9 | 7.9 | (37.4) | 8.2 |
| 10 | The first host of region 3 is frozen | 3.6 | 29% | 8.2 | 10.4 | 10.2 | (25.9) |
| 11 | A store, a relay of region 1 and a host of region 2 are frozen | 2.5 to 3.4 | 28 to 38% | 8.5 | 12.7 | (23.9) | 11.7 |
| 12 | A store, a relay of region 3 and the first host of region 1 are destroyed | 3.3 to 4.4 | 28 to 38% | 7.4 | (48.0) | 10.2 | 13.9 |
| 13 | None, but that store and that relay are still refilling | | | 14.1 | 14.6 | 14.3 | 14.8 |

- All 468 buffers of the hosts had the trainer's bytes, and each of the 22,586 stored files ended unchanged on all three stores. Both checks are by SHA-256, in code that the system doesn't share.
- Whole replicas answered 19,719 rollouts, and refused none. Every answer's version and hash were right. Their tokens were not recomputed.
- A delta arrived over the links 1.001 to 1.005 times, but up to 1.11 times if a relay was struck. The stores sent it 1.08 to 1.35 times, with what was dropped.
- A store or a host that starts empty has only the small keyframe to fetch here, and would need longer with a real one.

[The journal](three-regions.md) says where the seconds went.

### 900 workers before packs

The count is real, and the size is not: the model is 28 MB, a delta 0.33 MB, and each of three links 2 Mbit/s. The workers share 24 cores, and each is asked once a second.
A run has five deltas, and replaces 90 workers with empty ones. Control traffic is shaped on the links, and not on the NICs.

`make bench-fleet PROFILE=fleet900 ARGS="--versions 4 --seed 4409 --precision bf16 --concentrated-every 0 --compare none"`

| | Run 1 | Run 2 | Run 3 | Goal |
|---|---|---|---|---|
| Time-to-fleet: median; worst | **6.46**; 6.78 s | **6.58**; 6.92 s | **6.57**; 6.65 s | no slower than the next row |
| The release before the last, run alternately | 6.29; 6.44 s | 6.23; 6.75 s | 6.06; 6.47 s | |
| Copies of a delta on a link | 1.00 | 1.00 | 1.00 | 1 |
| A link's bytes over a delta's, both ways and with headers, at worst | **1.121** | **1.124** | **1.126** | 1.1 |
| The same, only towards the region | 1.078 | 1.073 | 1.073 | |
| Copies that a relay sends, at worst | 2.12 | 2.10 | 2.10 | 4 |
| A replaced worker serves, at worst | 45 s | 45 s | 46 s | 90 s |

A fourth run, with `--versions 3 --scenario destroyed`, replaces no workers. It twice destroys a store and a relay together in mid-transfer, with their disks.
Those versions took 6.49 and 6.71 s, beside 6.53 and 6.39 s with no fault, and each arrived once in each region. Until the replacements had caught up, 40 s later, the worst link carried **1.25 and 1.50** times the delta's bytes.

Every worker's bytes were right. Of 669,144 rollouts in the four runs, none was wrong, failed or refused.

### Cold regions, crowds and waves

The model is 28 MB, the link 2 Mbit/s and each NIC 5. The keyframe needs 74.7 s of the link, or 83 with three deltas and packet headers. The times include starting the processes, on 20 cores that other work kept busy. Every worker's bytes were right.

`python -m benchmarks.cold --workers 100`, as root. Add `--serving 10` for a region that is running.

| | The last worker serves after | Goal | Copies over the link |
|---|---|---|---|
| A cold region of 10, three runs | **97.6 to 97.9 s** | 97.1 s | 1.00 |
| A cold region of 100, two runs | **103.9 and 105.7 s** | 97.1 s | 1.00 |
| 290 new workers beside 10, two runs | 81.4 and **91.1 s** | 90 s | none of the keyframe |
| 100 of 300 workers and a relay replaced at once, one run on an idle 32-core VM | 49.7 s | 60 s | |

In the last row the survivors' time-to-fleet rose by a tenth, and none refused. Its command is `python -m benchmarks.fleet --profile fleet900 --scenario wave --rest 3`.
With 700 MB and [each worker on its own machine](wave-on-machines.md), the last newcomer served after 52.6 s. The survivors' median rose by **31%**, against a goal of a fifth, and their worst version took 5.5 s.

### The link with packs, in one run

This is the full size of a delta of 140 GB. It goes from three stores to two relays over a round trip of 150 ms. All five share one disk, and the link is emulated on the same machine.
Each node has cores of its own. The figures are from one run with three rests, and those with packet loss from [earlier code](packs-and-patches-timed.md#the-link).

`python -m benchmarks.link.delta 3 3 3`, whose numbers are the rests in seconds

| | On new connections | After 3 s of rest | Goal |
|---|---|---|---|
| One relay or the other has every piece, so workers can take it | 2.44 s | 1.80, 1.82, 1.79 s | |
| Both have checked and offer all of it | **2.73 s** | **1.84, 1.93, 1.84 s** | 2.5 s; 1.8 s |
| The same with `--loss 0.001` | 2.83 s | 2.09, 2.13 s | 2.2 s after a rest |
| Copies sent | **1.11**, and 0.03 to warm the connections | 1.05 | 1.1 |

### A first keyframe before packs

A model of 6 GB, whose keyframe has 4 GB, crosses 2 Gbit/s and 150 ms to two workers. It ran once, and every byte was right.

`python -m benchmarks.link.first_keyframe --size 6GB --gbit-per-s 2`

| | | Goal |
|---|---|---|
| From the call of `publish` until both serve | 20.2 s, **1.21** times its 16.7 s on the link | 1.2 times |
| An event loop's seconds for each GB: a store; a relay; a worker | 0.39; 0.52; **0.89** | 0.6 |

A worker's loop also answers the benchmark, up to 20 times a second.

### Forwarding before packs

A node with four cores receives, checks and forwards pieces of their real size, with TLS, on loopback and with no disk. It ran three times, alternately with the last release,
on cores of its own on a busy Zen 5 VM with AVX-512. On Zen 3, [earlier code](#what-one-node-forwards) had about half this speed, and missed every goal.

`taskset -c 0-7 python -m benchmarks.forwarding --against CHECKOUT`

| | Pieces of 1.4 MB | Of 11 MB | Goal |
|---|---|---|---|
| Gbit/s | **20.1, 18.0, 17.3** | 26.7, **24.1**, 25.6 | 25 |
| The last release's | 1.8, 2.2, 2.5 | 2.4, 4.0, 3.1 | |
| Times faster, by medians | 8.2 | 8.3 | 6 |
| Processor seconds for a GB | **1.38, 1.51, 1.56** | 1.15, 1.29, 1.19 | 1.3 |
| The last release's | 4.86, 3.93, 3.49 | 3.46, 2.17, 2.81 | |

### Publishing before packs

Each row is one run of three deltas. The stores share one disk, as real ones don't.

`python -m benchmarks.ranks --versions 3 OPTIONS`

| Options | Weights | `publish`: median (range) | | Goal |
|---|---|---|---|---|
| `--hidden 6144 --layers 1` | 0.96 GB | 0.88 s (0.84 to 1.09) | | |
| `--hidden 6144 --layers 16 --ranks 16` | 15.4 GB | 2.17 s (2.12 to 2.38) | **2.5 times** one rank's | 1.5 times |
| `--layers 7 --threads 16 --kernel --resume`, with `TMPDIR=/dev/shm` | 12 GB | 0.91 s (0.91 to 1.05) | **67%** of the bare kernel's speed | 85% |

The 16 ranks had coded their shards after 1.74 s, and bare writes of that delta's three copies take this disk 1.56 s.
In the last row the stores keep their pieces in memory. There, `resume` from a checkpoint two versions old took 2.06 s. That is 2.3 times a publish, against a goal of 3, and the next publish took 0.95 s.

#### Streams and snapshots

`python -m benchmarks.streams --layers 7 --ranks 8 --threads 3 --versions 2` ran once, on 12 GB. A bare copy of a rank's shard took 0.34 s.

| Eight ranks publish | The trainer is blocked | The version is committed | Goal |
|---|---|---|---|
| A state dict | 0.69 s | 0.83 s | |
| A state dict, with a snapshot | 0.35 s | 1.16 s | blocked for 1.5 times the bare copy |
| A stream that brings each rank its own tensors | 0.96 s | **1.24 s** | committed in 1.2 times the state dict's time |
| A stream that brings every rank every tensor | 1.51 s | **1.62 s** | the same |
| That stream, with a snapshot | **0.77 s** | 1.60 s | blocked for 1.5 times the bare copy |

### Many tensors before packs

`python -m benchmarks.experts` publishes 287 MB in 100 tensors and in 140,000. These are the seconds from the call until a worker serves a delta: the median and the range of one run.
The whole cluster had 8 cores of a busy Zen 5 VM. The goal is at most 1 s more for the many.

| Given as | 100 tensors | 140,000 |
|---|---|---|
| numpy arrays | 0.44 (0.33 to 0.55) | 0.82 (0.65 to 0.98) |
| A state dict | 0.35 (0.27 to 0.38) | **1.42** (1.06 to 1.58) |
| FP32 masters | 0.42 (0.33 to 0.45) | **2.06** (2.03 to 2.58) |
| A folder | 0.44 (0.38 to 0.62) | **2.19** (2.00 to 3.27) |
| A module | 0.45 (0.37 to 0.57) | **3.13** (2.90 to 3.45) |

### Swaps under long rollouts

vLLM serves a model of 135M parameters on 4 cores of a busy EPYC VM. It runs 16 rollouts at once, of about 400 tokens, and most outlast a step.
Steps take 18 s and `drain_s` is 2, a fifth of the usual. Each row is four runs of three swaps.

`python -m benchmarks.engine_swaps vllm --rollouts paused --swaps 3`, and the same with `cut`

| At a swap, a rollout is | Idle beyond the load of 0.2 to 0.3 s | Idle | Empty slots | Prefill again | Engine's time wasted |
|---|---|---|---|---|---|
| paused, with `across_versions` | 0.03 to 0.04 s, against a goal of 0.25 | 1.5 to 1.8% | 0.2 to 0.3% | 10.6 to 13.1% | 12.3 to 15.1% |
| drained, cut, and continued by `segments` | 0.04 to 0.15 s | 1.7 to 2.0% | 0.7 to 1.1% | 10.4 to 15.6% | 13.2 to 18.3% |

Computing the caches again is most of the cost either way, and a CPU is slow at it. No GPU has been measured.
With `--check --dtype float32`, each of 8,820 tokens had the logprob of a fresh server on its span's version, within 7e-6.

### The first patched swaps

Each command ran once, with 3% of the weights changed. vLLM ran on eight threads of a CPU, under traffic, and its bits and logprobs equalled a fresh server's.

| Command | Figure | Result | Goal |
|---|---|---|---|
| `python -m benchmarks.swaps` | vLLM's pause at 1.6 GB: the median and the worst of 20 patches | 0.142 s; 0.241 s | 0.15 s |
| | Its pause for a full load | 1.10 s | three times as long |
| `python -m benchmarks.one_copy --size-gb 12 --threads 16 --no-dense` | The time until the patch is proved | 0.71 to 0.79 s, or **72%** of the bare kernel's speed | 85% |
| | The worker's peak memory, beyond 1.15 times the model | 0.25 GB | 0.5 GB |

### A load into vLLM

One rank on one core of a busy EPYC VM, in milliseconds: the median and the range of 10 to 30 loads. vLLM's own reload gets tensors that are already in its process.

`python -m benchmarks.vllm_loads small`, and the same with `experts` and `large`

| Model | Our load | The same through a new mapping | vLLM's reload |
|---|---|---|---|
| 290 MB in 273 tensors | 340 (285 to 441) | 406 (331 to 569) | 321 (279 to 418) |
| 517 MB in 1,611, with experts | 846 (653 to 957) | 914 (680 to 1,087) | 841 (612 to 1,013) |
| 1,120 MB in 57 | 2,207 (2,002 to 2,358) | 2,244 (2,150 to 2,451) | 2,223 (2,013 to 2,506) |

### Starts and joins at 12 GB

A worker has 12 GB and 16 threads, and the nodes' disks and the checkpoint are in memory. Times run from the start of its process, and each is the median of three starts in one run. Every byte was compared.
The projections scale only [the parts that grow](joins.md).

`python -m benchmarks.starts --size-gb 12 --threads 16 --folder /dev/shm`

| | 12 GB | Goal | Projected to 140 GB | Goal at 140 GB |
|---|---|---|---|---|
| A restart that has missed no version | 1.31 s (1.31 to 1.33) | 3.3 s | 7 s | 15 s |
| With `--from` the first version, 10 versions later | 5.46 s (5.37 to 5.64) | 10.9 s | 55 s | |
| With nothing, from two relays | **8.26 s** (8.26 to 11.43) | 3.3 s | **88 s** | 39 s, and 90 are promised |
| With nothing, from one peer | **4.03 and 4.30 s** | 2.4 s | **38 to 41 s** | the same |
| With nothing, from two peers | **4.91 and 4.21 s** | 2.4 s | **41 to 49 s** | the same |

- The rows for peers are two starts each, from a later run with `--only-joins`. Their goal is 5 GB/s, and their projections scale all of the time after the worker listens. On 8 threads and into memory that had just been used, they took 4.11 and 3.76 s, where the goal is 4. [The journal](join-speed.md) says what limits them.
- A restart's goal is 1.5 times the hashing (0.23 s by itself), plus 3 s.
- That of `--from` is 1.5 times reading the file (0.40 s) and applying the deltas (0.49 s each), plus 3 s.
- A join's is 1.3 times the slower of its NIC and its cores. It ran on loopback, so the NIC's 2.55 s are computed for 25 Gbit/s. The worker used about 30 s of processor time, which is 1.9 s of its cores.

### The codec at every density

`make bench-codec ARGS="--folder DIR --size 200MB --seed 1"`

The real columns are five checkpoints of 3.5 MB from one GRPO run, which are not in this repository. Their pairs are 1, 2, 4 and 12 steps apart. The others are synthetic.

| Changed | real, 1.5% | real, 2.3% | real, 3.8% | real, 10% | 0.5% | 1.5% | 3% | 10% | 30% | 80% |
|---|---|---|---|---|---|---|---|---|---|---|
| Bits for each change | 6.59 | 6.16 | 5.73 | 4.92 | 7.12 | 6.56 | 6.11 | 5.16 | 4.46 | 4.94 |
| Over the entropy | 4.7% | 3.4% | 2.6% | 1.6% | **11.7%** | 5.7% | 3.6% | 1.9% | 1.3% | 1.6% |
| XOR + zstd-1's bits | 20.96 | 20.09 | 18.69 | 15.85 | 20.69 | 20.60 | 19.11 | 15.51 | 11.35 | 8.36 |
| ZipNN's | 135.46 | 88.79 | 56.34 | 23.31 | 393.72 | 136.84 | 69.93 | 23.26 | 10.41 | 7.45 |

The entropy is that given the base's exponent, and the goal is to be within 10% of it. At 3% changed a delta is 1.1% of the model. A keyframe of the real weights is 66.7% of their size, and zstd-1's is 78.2%.

The speeds are GB of synthetic weights a second, to encode / apply, without hashing. They are from one run, on one core of its own on a busy Zen 5 VM. [Zen 3 is slower](last-figures.md#the-codec).
A speed is bold where it is below XOR + zstd's.

| Changed | 0.5% | 1.5% | 3% | 10% | 80% | A keyframe |
|---|---|---|---|---|---|---|
| AVX-512 | 3.29 / 5.29 | 4.17 / 6.10 | 4.35 / 6.27 | 3.85 / 5.91 | 1.47 / 3.14 | 2.57 / 4.32 |
| AVX2 | 3.11 / **4.17** | 3.68 / 4.93 | 3.69 / 5.01 | 2.91 / 4.63 | 0.98 / 1.67 | 2.55 / 4.25 |
| The portable kernel, which arm64 runs, on x86 | **2.13** / **3.10** | 2.39 / 3.60 | 2.43 / 3.48 | 1.74 / 3.16 | 0.46 / **1.09** | 2.53 / 4.28 |
| XOR + zstd-1 | 2.99 / 4.29 | 1.66 / 2.85 | 1.06 / 1.79 | 0.52 / 1.18 | 0.30 / 1.17 | |

Fireworks' arc_v3 needs 1.68 times our bytes at its smallest, so **the goal of twice is missed**. At its quickest it needs 1.94 times our bytes, 13 times our processor time to encode, and 2.1 times to apply. That is [one run](peers.md#fireworks-arc_v3) on busy cores, with `--only synth --changed 0.03 --size 1GB --seed 1`. On larger tensors its encoding takes 7.6 times ours.

### How much a step changes

`make example ARGS="--learning-rate X"`, on six cores of a Sapphire Rapids Xeon: 25 steps of GRPO on SmolLM2-135M, a 4-bit release dithered back to BF16. Each rate ran once.
[The journal](example.md) has the rewards.

| Learning rate | 1e-5 | 4e-5, the default | 1.6e-4 |
|---|---|---|---|
| Weights that a step changes, mean | 1.8% | 5.2% | 15.4% |

### What had not been measured again

The links lead to measurements of earlier code.

- **140 GB in 3 s** has never been reached. No run has had machines that fill 10 Gbit/s.
- **1 TB in 15 s** has not been reached. With all nodes on one machine and their disks in memory, such a delta took [19.6 s](terabyte-timed.md#after-the-link-kept-up-with-the-uploads) in one run of `python -m benchmarks.terabyte --runs 1`.
- [A whole worker](#a-whole-worker) of 20 GB beside its bare kernel, and [the delta of 1.6 GB](#a-delta-of-16-gb-over-10-gbits) after a long rest. Both missed their goals.
- [The whole path at a true 10 Gbit/s](#at-full-speed-7-gb-over-10-gbits), which missed its goals too.
- [A region that catches up](#on-separate-machines), and the mesh [beside libtorrent](#beside-libtorrent).
- Time-to-fleet of [25 versions with compactions](#on-other-vms), of [dense deltas](#uneven-and-dense-deltas), and [with packet loss, with a bucket, beside shardcast or over 500 versions](#not-measured-again-with-the-mesh).
- [What the gateway adds](#the-gateway-and-the-engines) to a request, and the pause at a swap in engines other than vLLM.
