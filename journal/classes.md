# Coding by the base's exponent

**The problem.** The baseline spent 10.3 bits on each changed weight of a real update. Given the
exponent of the base, which the decoder has, the entropy is 6.3: a small weight has a small last bit,
so it changes more often and further. We wanted that at every density, faster than XOR + zstd.

The bytes are in [docs/format.md](../docs/format.md#by-class). [choosing.md](choosing.md),
[keyframes.md](keyframes.md) and [threads.md](threads.md) cover the rest of the codec.

## What to model, and with which coder

Bits for each changed weight on the real trace, from `python -m benchmarks.alternatives.class_models
BASE NEW`. All but the last three rows leave out their tables.

| | 1.5% changed | 3.8% | 10% |
|---|---|---|---|
| ideal coder, no classes | 9.360 | 8.178 | 6.978 |
| 8 classes | 6.849 | 5.902 | 4.969 |
| 12 classes | 6.365 | 5.615 | 4.849 |
| **16 classes** | 6.308 | 5.591 | 4.841 |
| 32 classes | 6.300 | 5.589 | 4.840 |
| 16 classes, and one of 4 levels for each row | 6.350 | 5.577 | 4.798 |
| 16 classes, Rice-coded gaps and sizes | 7.265 | 6.505 | 5.729 |
| 16 classes, Huffman-coded gaps and sizes | 6.556 | 5.889 | 5.286 |
| our kernel, 64 KiB chunks | 7.158 | 6.112 | 5.065 |
| 256 KiB | 6.686 | 5.765 | 4.930 |
| **1 MiB** | 6.496 | 5.686 | 4.898 |

- **16 classes** take all that there is, and their chances fit one vector register.
- **Rows give under 1%**, and lose at 1.5%. We had expected more, but Adam evens them out. A throwaway
  estimate gave columns 0.1%, the top of the mantissa 0.2% at most, and the direction nothing.
- **Rice is 15 to 18% over, and Huffman 4 to 9%**, before tables. Both pay a whole bit for answers that
  are nearly certain, so both get worse as updates get denser. We did not write kernels for them, so
  we have their sizes and not their speeds.
- **Chunks stay 1 MiB.** A header is 80 bytes or so, which a sparse chunk feels.

## The design that avoids gaps

Gaps counted within a class need a bitmap for each class and a search for every change, and dense
updates would need a second coder. Instead we ask *every* word "did you change?", with binary rANS
and its class's chance, in 64 lanes at once. The words that said yes are packed together and asked
"by more than one?", and so on. One loop serves 0.1% and 100%, needs no table of symbols, and comes
within 1 to 8% of the entropy. What it costs is a floor: about a cycle for each word, changed or not.

64 lanes hide rANS's latency, but 64 final states would be an eighth of a sparse chunk. So each state
*starts* with 15 of the raw direction bits in it, and is stored by its length. A lane wastes 4 bits.

## Making it fast

GB/s to encode / apply on one core of a 32-core Xeon (Sapphire Rapids), shared and noisy, over some
200 chunks of `synth`, from a throwaway script. XOR + zstd-1 ran 0.8 / 1.3 and 0.2 / 0.8 beside it.

| | 3% changed | 80% |
|---|---|---|
| AVX-512, with the extras packed one by one | 1.73 / 1.97 | 0.39 / 0.60 |
| extras packed 32 at a time | 1.92 / 2.13 | 0.67 / 1.01 |
| the output fetched during decoding | 2.01 / 2.76 | 0.67 / 1.10 |
| AVX2, 8 lanes of 32 bits in a vector | 0.94 / 1.15 | 0.28 / 0.41 |
| states split in halves, 16 lanes in a vector; extras by `pdep` | 1.38 / 1.78 | 0.34 / 0.73 |
| classes made a block ahead, by hand-written vectors | 1.43 / 2.36 | 0.32 / 0.79 |
| portable, dividing | 0.23 / 0.61 | 0.08 / 0.16 |
| portable, by a reciprocal | 0.69 / 0.65 | 0.16 / 0.17 |

**A wrong guess:** that AVX2 was a fallback, and could be plain. Our second machine was an EPYC without
AVX-512, where the first kernel missed every target for speed (1.29 and 1.07 times XOR + zstd at 3%).
Splitting each state in two made the multiplications 16-bit and doubled the lanes.

## Where it stands

`make bench-codec ARGS="--folder DIR"` at 9fb34b3, on the Xeon while idle, 400 MB, one run. Speeds are
times XOR + zstd-1 on the same core, to encode / apply.

| Changed | Bits | Over the entropy | Baseline's bits | AVX-512 | AVX2 | Portable | Baseline's speed |
|---|---|---|---|---|---|---|---|
| real, 1.5% | 6.50 | 3.4% | 10.26 | 1.49 / 1.33 | 1.19 / 1.38 | 0.61 / 0.41 | 1.85 / 1.99 |
| real, 3.8% | 5.69 | 1.9% | 8.57 | 2.60 / 2.15 | 1.94 / 2.09 | 0.93 / 0.58 | 2.96 / 2.32 |
| real, 10% | 4.90 | 1.2% | 7.14 | 3.95 / 2.70 | 2.42 / 2.48 | 1.30 / 0.70 | 3.38 / 2.22 |
| 0.5% | 6.90 | 7.9% | 13.24 | 0.83 / 1.40 | 0.74 / 1.12 | 0.41 / 0.37 | 1.99 / 2.15 |
| 1.5% | 6.42 | 3.5% | 10.13 | 1.61 / 1.79 | 1.29 / 1.58 | 0.63 / 0.42 | 2.50 / 2.31 |
| 3% | 6.04 | 2.1% | 8.89 | 2.01 / 2.04 | 1.69 / 1.90 | 0.88 / 0.57 | 2.65 / 2.28 |
| 10% | 5.14 | 1.2% | 7.02 | 3.32 / 3.35 | 2.33 / 2.40 | 1.30 / 0.66 | 3.31 / 2.29 |
| 30% | 4.44 | 0.9% | 5.73 | 3.97 / 3.31 | 2.36 / 2.53 | 1.24 / 0.59 | 2.40 / 1.48 |
| 80% | 4.93 | 1.4% | 5.71 | 2.77 / 1.37 | 1.46 / 1.03 | 0.67 / 0.22 | 1.22 / 0.49 |

On the EPYC, with AVX2, three runs at 1bfae12 with 300 MB gave: at 0.5%, 0.83 to 0.90 / 0.85 to 1.03;
at 3%, 1.68 to 1.86 / 1.84 to 2.00; at 80%, 1.41 to 1.52 / 1.14 to 1.25.

**Does the fleet wait longer?** `make bench-fleet PROFILE=standin ARGS="--versions 4"` on the idle EPYC,
with TLS, before (db9b113) and after (9fb34b3) in turn, three times each. Every byte was exact.

| | Before | After |
|---|---|---|
| A delta | 45.5 MB | 31.5 MB |
| Time-to-fleet, each run's median | 7.90, 7.59, 7.11 s | 6.86, 7.55, 7.15 s |
| Each run's worst | 9.20, 10.22, 10.74 s | 7.38, 7.62, 8.49 s |
| `publish` blocks | 2.7 to 2.8 s | 3.0 to 3.2 s |

No: the medians are within noise of each other, and the worst version is better. The link saves 0.6 s,
and the trainer's one core gives half of that back. The publisher's batches came after this run.

**What it costs elsewhere.**

- Below 5 to 10% changed it is slower than the baseline, whose time goes with the changes and not with
  the words. Below 0.5%, expect encoding to fall under 0.8 times XOR + zstd. Asking groups of words first
  would help there; on paper it saves a third at 3% and half at 0.5%. Not built.
- Without AVX2, as on arm64, it is 3 to 6 times slower than the baseline up to 3%. NEON loops [came later](kernel-speed.md).
- Small tensors at 0.5% pay for their headers. A model much under 300 MB is likely over 1.10 times its
  entropy there.
- A chunk with a few dense rows falls back on the baseline's gaps, and gains nothing.
