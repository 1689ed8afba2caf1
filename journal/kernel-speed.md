# A faster kernel, and one for arm64

**The problem.** With 12 GB on separate machines, the bare kernel needed as long as the wire, and a
worker's cores belong to its engine. We wanted the publisher's pass (copy, two checksums, hash and
coding) at 1.4 times its speed on one core, and the worker's (decoding and hash) at 1.25 times, for
deltas at most 2% larger. And without AVX2, as on arm64, we were slower than XOR + zstd.

The figures are from a 32-core AMD EPYC (Zen 5) VM, unless they say otherwise.
**Nothing was timed on arm64, or on Intel.**

## Where the time went

`perf`, on 600 MB of `synth` at 3% changed, out of memory. The hash was half of the worker's pass and
over a quarter of the publisher's, and rANS a third and a quarter. We had expected bytes that are
touched twice, and **the guess was wrong: sharing one pass with the hash gained nothing at first**. The
loops were waiting for their own results. On this processor even a vector's addition takes two cycles,
though four can start in each, and both BLAKE3 and rANS are long chains of such steps.

Cycles for 64 words, in cache, best of 300, from a throwaway program:

| | AVX-512, before | after | AVX2, before | after | 128 bits, before | after |
|---|---|---|---|---|---|---|
| hash | 53 | 43 | 153 | 101 | 278 | 196 |
| rANS, encoding | 39 | 27 | 68 | 66 | 196 | 142 |
| rANS, decoding | 33 | 21 | 47 | 48 | 353 | 74 |
| classing | 3 | 3 | 4 | 4 | 62 | 13 |
| applying the steps | 14 | 8 | 13 | 13 | 9 | 17 |

## What we changed

- **The hash takes two sets of lanes at once**, and transposes its blocks with shuffles that stay within
  128 bits. In cache it runs at 11.4 GB/s with AVX-512, where ours and the library's ran at 8.6. With
  AVX2 it went from 2.9 to 4.5.
- **A chunk with 4,096 changes or more has 128 lanes.** The states are kept in halves, 32 to a vector, and
  each stage is written for all four vectors before the next. This costs 0.3% of the bytes. It is the only
  change to [the format](../docs/format.md#by-class), and older codings still decode.
- **The model is fitted from a quarter to an eighth of the samples**, and STEPS bids from half as many
  blocks. Sampling had been an eighth to a sixth of the publisher's pass. This costs 0.5%.
- **Coding takes turns with the hash.** The publisher copies, sums and compares 8 KiB at a time, just
  before it hashes them. The worker writes 32 KiB of the new version and then hashes them, where they
  will be served. Meanwhile the hash fetches what the next turn needs.
- **The publisher's copy starts on a cache line.** numpy's memory doesn't, so every vector lay in two.
- **An expansion into zeros** waited for the one before it. Merging into its own input doesn't.
- **The portable loops use vectors of 128 bits**, by the method of the AVX2 loops. Only four operations
  differ between NEON, SSE4.1 and plain C (`kernel/vectors.h`), so what we time here is the code that
  arm64 runs, but for those. Tests hold the NEON and plain builds to the same codings and hashes,
  under qemu. On x86 the kernel now needs SSE4.1, as numpy does from 2.4 on.

The publisher still hashes and codes one private copy, and the hash is the same.

## What failed

| Tried | Result |
|---|---|
| Two sets in the hash, with the rounds unrolled as before | 4.3 to 6.8 GB/s, against 8.6 for one set. The rounds must stay a loop |
| Fixing the order of the hash's instructions with `asm` barriers | 6 to 10 GB/s, and never better than the compiler's order |
| States in halves, with only 64 lanes | decoding took 35 cycles, as before: the chain is what counts |
| 128 lanes with the states in memory | 37 and 26 cycles, and 64 lanes became a third slower |
| 16 lanes in half of a vector | a quarter slower, so they keep the loop that has whole states |
| Writing the AVX2 loops stage by stage | within the noise |
| A loop over the sets whose bound is an argument | clang left it rolled, and its hash ran at 4.9 GB/s |

We did not try asking groups of words whether any changed. [On paper](classes.md#where-it-stands) it saves a third of
rANS at 3%, and it would be another coding.

## Sizes

More bytes than before, on the same 400 MB of `synth`, and on the real trace:

| 0.1% changed | 0.5% | 1.5% | 3% | 10% | 30% | 80% | uneven | real, four pairs |
|---|---|---|---|---|---|---|---|---|
| 1.6% | 1.1% | 1.0% | 0.8% | 0.5% | 0.4% | 0.2% | 0.1% | 0.4 to 1.2% |

## Speeds

`python -m benchmarks.codec.passes --rounds 1`: 2.8 GB, a fresh seed for each run, and every coding and hash
checked. In "uneven", 3 tensors in 10 are frozen, 2 change in a few rows, and 1 changes nearly everywhere.
The old code and the new ran in turn, three times each, **on a busy machine** (load 38 to 89 on 32 cores), so the
figures for 8 threads say little. Each cell has the range in GB/s before and after, and the ratio of the medians.

| Changed | | Publisher, 1 thread | 8 threads | Worker, 1 thread | 8 threads |
|---|---|---|---|---|---|
| 3% | AVX-512 | 2.27–2.30 → 2.97–3.43 (1.39) | 6.4–9.2 → 12.4–20.6 (1.87) | 2.61–3.35 → 4.36–4.59 (1.41) | 5.1–14.9 → 16.5–32.5 (1.71) |
| 3% | AVX2 | 1.13–1.19 → 1.37–1.55 (1.26) | 4.7–6.4 → 6.4–7.2 (1.37) | 1.47–1.64 → 1.36–1.84 (1.13) | 5.0–8.7 → 10.2–12.2 (1.46) |
| 3% | 128 bits | 0.41–0.44 → 0.72–0.78 (1.74) | 1.8–2.2 → 3.7–5.9 (2.21) | 0.46–0.49 → 0.97–1.05 (2.15) | 1.9–2.5 → 5.0–7.2 (3.15) |
| uneven | AVX-512 | 1.27–1.48 → 1.47–1.73 (1.12) | 4.2–10.0 → 6.9–11.9 (1.10) | 1.48–2.11 → 2.63–2.80 (1.28) | 5.6–13.7 → 13.0–16.2 (1.49) |
| uneven | AVX2 | 0.80–0.94 → 1.01–1.16 (1.30) | 4.0–6.7 → 5.0–8.1 (1.70) | 1.17–1.47 → 1.43–1.82 (1.43) | 5.5–10.5 → 6.7–12.8 (1.53) |
| uneven | 128 bits | 0.41–0.43 → 0.52–0.57 (1.31) | 1.8–3.1 → 2.3–4.0 (1.38) | 0.55–0.58 → 0.89–1.02 (1.59) | 2.5–4.3 → 4.1–5.6 (1.47) |

Processor time is steadier. A throwaway C program made the same calls on 600 MB at 3%, five times each in turn:

| GB/s on one core | Publisher | Worker |
|---|---|---|
| AVX-512 | 2.22–2.41 → 3.06–3.53 (1.48) | 3.26–3.70 → 4.53–5.15 (1.34) |
| AVX2 | 1.11–1.27 → 1.41–1.65 (1.30) | 1.52–1.73 → 1.83–2.28 (1.22) |
| 128 bits | 0.43–0.49 → 0.74–0.85 (1.65) | 0.47–0.51 → 1.03–1.18 (2.14) |

Without hashing, at 3%, the loops for 128 bits encode at 1.38 to 1.48 times the speed of XOR + zstd-1, and
apply at 1.32 to 1.45. [Earlier figures](earlier-figures.md#the-codec-at-every-density) have the other densities.

The only idle machine that we had was an older EPYC (family 25) without AVX-512. The same command with
`--size 1.5GB`, again in turn and three times each:

| Changed | | Publisher, 1 thread | 8 threads | Worker, 1 thread | 8 threads |
|---|---|---|---|---|---|
| 3% | AVX2 | 1.08–1.17 → 1.29–1.42 (1.18) | 6.8–7.6 → 7.8–8.1 (1.06) | 1.46–1.60 → 1.74–1.86 (1.15) | 8.9–10.9 → 10.2–11.5 (1.09) |
| 3% | 128 bits | 0.39–0.41 → 0.59–0.67 (1.59) | 2.2–3.0 → 3.3–4.1 (1.34) | 0.42–0.45 → 0.86–0.90 (2.07) | 2.7–3.4 → 5.0–6.0 (1.90) |
| uneven | AVX2 | 0.74–0.84 → 0.86–0.94 (1.26) | 5.0–6.1 → 5.0–6.0 (1.01) | 1.14–1.28 → 1.31–1.40 (1.18) | 7.8–9.4 → 8.0–9.3 (1.05) |
| uneven | 128 bits | 0.36–0.41 → 0.52–0.54 (1.39) | 2.4–2.7 → 2.9–3.5 (1.23) | 0.51–0.55 → 0.74–0.84 (1.56) | 3.2–3.7 → 4.6–5.4 (1.29) |

There the loops for 128 bits encode 3% at 1.27 to 1.32 times the speed of XOR + zstd-1, and apply it at 1.18
to 1.25. Before, that was 0.75 and 0.35.

## What it gains by itself

Later we ran 6cb05e6 and the code with this kernel in turn, three times each, on an idle 32-core EPYC VM (Zen 3, no AVX-512), with seed 1. The kernel and the lazy
layout (47ef995) are the only change on the hot path between them. The two came together, so these runs can't divide the gain between them.

**The passes**, at d4a9fa7: `python -m benchmarks.codec.passes --size 1.5GB --rounds 1 --seed 1 --threads 1 --threads 8 --threads 16`, with that benchmark copied into the old tree.
Each cell has every run's GB/s before and after, and the ratio of the medians. The host starved the old code's first run, so its rows for 3% are too low.

| Changed | Threads | Publisher | Worker |
|---|---|---|---|
| 3%, AVX2 | 1 | 0.84, 1.15, 1.20 → 1.31, 1.41, 1.38 (1.20) | 1.30, 1.63, 1.61 → 1.70, 1.86, 1.79 (1.11) |
| 3%, AVX2 | 8 | 5.96, 7.76, 7.23 → 9.26, 7.87, 8.92 (1.23) | 7.39, 10.33, 10.23 → 11.20, 12.53, 10.13 (1.09) |
| 3%, AVX2 | 16 | 10.50, 12.86, 11.89 → 13.72, 13.05, 14.80 (1.15) | 11.77, 16.70, 14.87 → 18.12, 17.59, 20.17 (1.22) |
| 3%, 128 bits | 1 | 0.27, 0.43, 0.42 → 0.62, 0.66, 0.66 (1.57) | 0.34, 0.44, 0.44 → 0.92, 0.91, 0.87 (2.07) |
| 3%, 128 bits | 8 | 2.24, 2.86, 3.06 → 4.58, 4.78, 4.53 (1.60) | 2.60, 3.10, 3.14 → 5.82, 5.86, 6.23 (1.89) |
| 3%, 128 bits | 16 | 4.38, 5.35, 5.28 → 7.43, 7.58, 8.53 (1.44) | 4.86, 5.24, 5.12 → 9.93, 10.80, 12.42 (2.11) |
| uneven, AVX2 | 1 | 0.76, 0.80, 0.79 → 0.91, 0.89, 0.91 (1.15) | 1.20, 1.20, 1.22 → 1.39, 1.39, 1.34 (1.16) |
| uneven, AVX2 | 8 | 5.29, 4.97, 5.59 → 6.40, 6.05, 6.05 (1.14) | 7.81, 7.61, 8.59 → 9.78, 10.01, 8.55 (1.25) |
| uneven, AVX2 | 16 | 7.91, 8.10, 8.11 → 9.56, 9.36, 8.86 (1.16) | 13.18, 12.14, 12.53 → 14.81, 14.73, 14.51 (1.18) |
| uneven, 128 bits | 1 | 0.39, 0.38, 0.39 → 0.50, 0.53, 0.51 (1.31) | 0.55, 0.52, 0.52 → 0.84, 0.82, 0.71 (1.58) |
| uneven, 128 bits | 8 | 2.68, 2.53, 2.47 → 3.87, 3.83, 3.75 (1.51) | 3.68, 3.48, 3.94 → 5.32, 6.02, 6.09 (1.64) |
| uneven, 128 bits | 16 | 4.48, 4.14, 4.20 → 6.34, 5.44, 5.93 (1.41) | 6.25, 6.21, 5.89 → 10.35, 9.12, 9.02 (1.47) |

**The whole path**, at 58164a8: `python -m benchmarks.fleet --profile standin --versions 6 --seed 1 --compare stages`, with five deltas to a run. The new code's runs were each followed by XOR + zstd's.

| Seconds, in each run | Before | After | Ratio of the medians |
|---|---|---|---|
| Encoding alone | 2.41, 2.47, 2.42 | 2.06, 2.07, 2.04 | 0.85 |
| Applying alone | 1.75, 1.80, 1.85 | 1.53, 1.59, 1.54 | 0.86 |
| `publish` blocks, median | 3.27, 3.29, 3.35 | 2.83, 3.23, 3.05 | 0.93 |
| Time-to-fleet, median | 4.57, 4.69, 4.73 | 3.93, 4.42, 4.92 | 0.94 |
| Worst | 4.73, 5.00, 5.16 | 4.25, 4.92, 5.31 | 0.98 |
| A worker's CPU for a version | 4.61, 5.00, 5.02 | 4.42, 4.74, 5.14 | 0.95 |

Each stage alone is 15% shorter, in every run. **These runs don't show that time-to-fleet is shorter:** the new code had both the best run and the worst. Both codes got slower
from run to run while their stages alone did not, and we don't know why.

**It costs** 0.7% of the stand-in's bytes, 32.88 MB for 32.65, and 0.2% on the step with concentrated changes. On the real trace a change takes 6.584, 6.159, 5.735 and 4.922 bits,
for 6.505, 6.099, 5.693 and 4.902: from 1.2% more to 0.4%.

## What is still short

- **The goals are met only with AVX-512, and the publisher's only just:** 1.39 by the clock on a busy
  machine, and 1.48 in processor time. We have no figure for it from an idle machine.
- **On the older EPYC, AVX2 gains 1.18 and 1.15 on one thread, and hardly anything on 8.** We did not profile
  it. Much of the gain comes from filling the waits of Zen 5, so it may be small on Intel too.
- **On Zen 5 with AVX2 the publisher gains about 1.3, and the worker 1.1 to 1.2.** The hash and rANS alone take 167 cycles for 64
  words, of the 280 that the publisher's whole pass may take, and rANS did not get quicker: AVX2 has to divide, and to pack by tables.
- **Uneven changes gain less.** The densest tensors there are coded as STEPS, whose rANS takes one byte at a
  time. It is a third of each pass, and we left it alone.
- **Sparse changes in small chunks gain little, and the worker nothing** (2.3 GB/s before and after, on half the
  chunks of a 400 MB model at 0.5%). They keep 16 lanes, since more would cost over 2%.
- **With 128 bits we only draw level with XOR + zstd at 1.5% changed, and are half as fast at 0.5%.** Every
  word is asked whether it changed, which with the other loops is 120 cycles for 64 words, or at most 3.9 GB/s.
  XOR + zstd applies 0.5% at 4.4 to 5.4. At 80% we apply at two thirds of its speed, since the extra bits are read one word at a time.
