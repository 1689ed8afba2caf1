# The last measurements, and why 900 workers got no tuning

**The problem.** The benchmarks' figures were of several commits, each on another VM. The only run of `fleet900` had taken 7.98 s, against e7a5425's 6.5, and we took that for a regression in what a worker costs.

## What a small worker costs

We ran `fleet900` with one region of 30 workers on 4 cores of a busy Zen 5, once each, and read every thread's time from the kernel.

| | e7a5425 | b2f9bd89 |
|---|---|---|
| Threads | 10 | 13 |
| At rest, with its rollouts: ms of processor a second; wake-ups | 5 to 8; about 23 | 6 to 8; about 27 |
| The busiest worker's processor time for a version, which includes joins | 0.44 s | 0.29 s |
| Time-to-fleet, median | 4.06 s | 3.80 s |

**The guess was wrong.** A worker wakes nearly twice as often for a version, but spends less. Its profile is flat: 48% is the interpreter, 25% Linux and 6% our kernel.
Of the samples with the GIL held, sending on channels has 11%, rollouts 8% and checking pieces 4%. Scrubs and reports don't show. Nothing large was safe to remove, so we changed nothing.

## 900 workers

e7a5425 and b2f9bd89 then ran in turn on one idle 32-core Zen 3 VM, with the new seed 4409 and no warm-up.

| In order | Median | Each delta | The first version, in one region | Processor seconds a version: the busiest worker; relay | A link's bytes over a delta's |
|---|---|---|---|---|---|
| e7a5425 | 6.29 | 5.95, 6.33, 6.29, 6.44, 5.86 | 34.6 | 0.56; 1.54 | 1.123 |
| b2f9bd89 | 6.46 | 6.42, 6.44, 6.54, 6.78, 6.46 | 15.2 | 0.45; 2.23 | 1.121 |
| e7a5425 | 6.23 | 6.23, 6.75, 5.95, 6.51, 5.93 | 27.8 | 0.60; 1.77 | 1.120 |
| b2f9bd89 | 6.58 | 6.15, 6.92, 6.66, 6.19, 6.58 | 15.5 | 0.43; 2.04 | 1.124 |
| e7a5425 | 6.06 | 6.14, 6.06, 6.47, 5.89, 6.05 | 25.2 | 0.56; 1.57 | 1.125 |
| b2f9bd89 | 6.57 | 6.07, 6.49, 6.57, 6.63, 6.65 | 15.0 | 0.42; 2.16 | 1.126 |

**The new code is 5% slower, and was slower in each pair.** So the aim is missed by 0.3 s. The rest of the 7.98 s was probably its busy host and its larger delta.
A delta has crossed after 1.6 to 1.9 s, the last worker has built it after 5.7, and is asked 0.8 s later. So most of the time is the spread within a region. We did not trace where the 0.3 s go. A relay spends a third more, and is the first suspect.

With a store and a relay destroyed together, the relays counted 1.00 copies, but the link carried 1.25 and 1.50 times a delta of 0.33 MB. That count runs until both replacements have caught up,
so it has their handshakes and what they fetch. We did not tell those from pieces that died with the relay.

## The stand-in

**The commit measured is 57d31795**, here and for the faults, the link, the keyframe, publishing, forwarding, many tensors and the codec. It ran in turn with 6cb05e6 and 9cd58aa on one idle 32-core Zen 3 VM,
with the new seed 60217 and no warm-up. Each commit ran its own harness. 9cd58aa has no TLS, and its keyframe crosses the links at their own rate, not at ten times that.

| In order | Median | Each delta | A delta, MB | `publish` | The keyframe |
|---|---|---|---|---|---|
| 6cb05e6 | 4.51 | 4.51, 5.28, 4.46 | 32.7 | 3.28 | 68.9 |
| 9cd58aa | 6.90 | 6.34, 6.90, 6.93 | 45.5 | 2.66 | 107.5 |
| 57d31795 | 2.94 | 2.98, 2.90, 3.26, 2.87 | 33.1 | 2.21 | 21.6 |
| XOR + zstd | 10.14 | 10.1, 9.7, 12.9 | | | |
| 6cb05e6 | 5.23 | 4.79, 5.23, 5.60 | 32.7 | 3.54 | 39.1 |
| 9cd58aa | 6.91 | 6.29, 6.91, 6.92 | 45.5 | 2.74 | 108.2 |
| 57d31795 | 2.95 | 2.80, 3.43, 3.00, 2.91 | 33.1 | 2.19 | 22.2 |
| 6cb05e6 | 4.61 | 4.39, 4.89, 4.61 | 32.7 | 3.12 | 41.2 |
| 9cd58aa | 6.63 | 6.98, 6.46, 6.63 | 45.5 | 2.67 | 108.2 |
| 57d31795 | 3.02 | 2.87, 3.19, 2.95, 3.09 | 33.1 | 2.15 | 21.8 |

That is 1.6 times as fast as 6cb05e6, 2.3 times as fast as 9cd58aa, and **3.4** times as fast as XOR + zstd, where the aim was 4. Every byte and rollout was right.
[The slow first delta](last-piece.md#old-and-new-on-one-vm) did not come back here. It did once with 60 small workers, under a profiler: it crossed after 4.6 s, not 1.7, and the link carried 1.22 times its bytes.

**The delta of 1.6 GB took 3.9 to 4.2 s here, and [2.0 to 3.0](earlier-figures.md#a-delta-of-16-gb-over-10-gbits) earlier on a Zen 5.** The region had every piece after 1.95 s in both, so the difference is in the relays' copies to each other.
We suspect the slower cores and the shared disk, but did not run both commits on one machine. The whole worker of 20 GB had given no figure when our time on the VM ended.

## The codec

The benchmarks' speeds and picture are now from a Zen 5 core. These are the other runs, in GB a second to encode / apply.

| Changed | 0.5% | 1.5% | 3% | 10% | 80% |
|---|---|---|---|---|---|
| An idle Zen 3, earlier: AVX2 | 2.55 / 3.96 | 2.96 / 4.54 | 2.91 / 4.52 | 2.22 / 3.61 | 0.81 / 1.35 |
| Its portable kernel | 1.83 / 2.86 | 2.11 / 3.24 | 1.97 / 3.11 | 1.34 / 2.42 | 0.34 / 0.83 |
| Its XOR + zstd-1 | 2.63 / 3.63 | 1.44 / 2.38 | 0.93 / 1.68 | 0.43 / 1.00 | 0.24 / 0.91 |
| Zen 5, on shared cores: AVX-512 | 3.16 / 5.49 | 4.03 / 5.86 | 3.81 / 5.76 | 2.45 / 4.33 | 1.21 / 2.95 |
