# FP8 deltas by the base's exponent

## The problem

FP8 deltas were coded as gaps and steps, at 16 bits for each change. On real GRPO steps that was only 1.1 to 1.2 times smaller than XOR + zstd at 0.1% changed. The aim was 1.8 times, and no slower.

A weight's chance of changing halves with each step of its exponent, and the number of weights doubles. So each of the lowest twelve exponents has about 8% of the changes.
At a rate of 1e-5, 41% of the weights of exponent 0 changed, and under 0.05% of those of exponent 12. Nearly every step is one up or one down.

## The options

These are bits for each change, without headers. All but the first two rows are computed from the data, and only the chosen one was built.
The steps are SmolLM2's at 1e-5 (`benchmarks.codec.grpo_steps`, a ninth of its matrices), and 1, 4 and 12 steps of an earlier GRPO run.

| Share changed | 0.11% | 0.13% | 0.36% | 1.06% |
|---|---|---|---|---|
| XOR + zstd at level 1 (level 3 was larger) | 18.9 | 18.8 | 16.4 | 20.1 |
| Gaps and steps | 16.4 | 17.3 | 13.1 | 10.8 |
| One list: each change's exponent in 4 bits, and how many words of it to pass | 9.6 | 9.5 | 8.9 | 8.4 |
| **A list of Rice codes for each of 8 bands** | 8.9 | 8.6 | 7.8 | 7.0 |
| The same for each of 16 exponents | 8.8 | 8.5 | 7.6 | 6.8 |
| The entropy, given the exponent | 8.7 | 8.4 | 7.5 | 6.6 |

One list would be the fastest, but it barely reaches 1.8. Sixteen lists gain 2% for twice the counting. [BF16's coder](classes.md) takes a step of rANS for every word, changed or not.
Eight bands are within 5% of the entropy, and only count the unchanged words, 64 at a time.

## The result

With headers and scales, deltas are 3.41, 2.64 and 2.10 times smaller than XOR + zstd at rates of 1e-6, 3e-6 and 1e-5, and 2.13, 2.09 and 2.87 times on the earlier run.
These speeds are GB/s from memory at 1e-5, on one core of a busy machine, as the median (range) of 5:

| | AVX-512 | AVX2 | SSE4.1 |
|---|---|---|---|
| Encoding, XOR + zstd, timed beside each | 3.2 (2.8-3.7) | 3.8 (2.8-4.3) | 3.1 (2.9-4.3) |
| Encoding, before | 5.1 (4.2-5.6) | 5.0 (4.4-5.4) | 5.0 (4.3-5.5) |
| Encoding, by band | 6.7 (6.5-7.9) | 7.2 (6.1-8.3) | 2.3 (2.1-3.2) |
| Decoding, XOR + zstd | 5.1 (4.4-5.9) | 5.7 (4.8-5.9) | 5.0 (4.7-6.2) |
| Decoding, before | 10.2 (9.6-12.1) | 9.8 (9.3-11.1) | 10.5 (9.7-12.0) |
| Decoding, by band | 7.2 (6.6-8.2) | 5.9 (5.3-6.8) | 2.5 (2.3-3.1) |
| The publisher's pass with its hash, before and after | 2.6, 3.2 | 1.9, 2.2 | 1.1, 0.9 |
| The worker's pass with its hash, before and after | 4.8, 3.9 | 2.7, 2.3 | 1.3, 0.9 |

**What it costs.** A decoder must count the base's bands, which gaps and steps did not, so a worker's pass is 15 to 19% slower. With AVX2, decoding only ties with XOR + zstd.
Our SSE4.1 build has no instruction to count bits, and loses to it. arm64 has one, but was not timed. With 8.6% changed, far beyond any step above, decoding takes 13% longer than XOR + zstd,
encoding is 2.6 times as fast, and the delta is 2.5 times smaller.

| Change | What it gained by itself, for a chunk in the cache |
|---|---|
| Counting all eight bands in one vector, with AVX-512 | Decoding went from 102 to 74 µs at 0.1% changed. |
| Keeping counts for every 256 words, and not 512 | Decoding went from about 1,400 to 1,230 µs at 8.6% changed, in noisy runs. It made no clear difference at 0.1%. |
| Keeping gcc from unrolling the count, which spilled to the stack | It gained nothing that we could measure. |

The chooser still estimates gaps and steps, from the list of changes, and takes those where changes are clustered or over 262,144 in a chunk.
