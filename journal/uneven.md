# Uneven changes and mixed dtypes

Every benchmark and fault campaign used one kind of version: all BF16, with 3% changed. Its tensors
differed as [a real run's do](synth.md), from 0.2 to 6%, but a piece covers many tensors, so all pieces
came out much the same size. A review then found that a delta whose bytes sit in one tensor crossed
the link twice, with no fault. None of our workloads could have shown that, so we changed their defaults.

## What `synth` makes

| Option | What it gives |
|---|---|
| `--precision mixed`, the default | BF16, with the norms and a router for each layer in FP32. Routers are 0.04% of the elements, as in Qwen3-30B-A3B, but have at least two rows. |
| `--precision fp8` | As mixed, but the layers' matrices are FP8 (E4M3), with an FP32 scale for each block of 128 x 128. |
| `--precision bf16` | The earlier model. A seed gives the same bytes as at 334e68c. |
| `--concentrated-every N` | Each Nth step changes about the usual number of elements, but all in a few neighbouring matrices. |
| `--dense-every N` | Each Nth step changes 80% of the elements. Its delta is a quarter of the model, the most that the 30 s promise covers. |

`--size` and `--changed` are in terms of BF16, whatever the precision. So one pair of values means one
model at one learning rate, and the precisions can be compared.

Coded chunks, for seed 1 and 3% changed:

| Step | 28 MB: tensors changed | Delta | 280 MB: tensors changed | Delta |
|---|---|---|---|---|
| Ordinary, BF16 | 115 of 147 | 320 kB | 572 of 723 | 3.13 MB |
| Ordinary, mixed | 163 of 163 | 349 kB | 803 of 803 | 3.37 MB |
| Concentrated | 2 | 243 kB | 23 | 2.53 MB |
| Dense | 163 | 7.0 MB | 803 | 69.1 MB |

An FP32 tensor is its master, so over 99% of its elements change at every step. FP32 is 0.2 to 0.3% of
the model's bytes, and 6 to 9% of a delta's. A narrowed model has more of its bytes in norms than a real one does.

FP8 is quantised from the BF16, as trainers do it. Where 1.4% of BF16 elements change, 0.125% of FP8
elements do, and no scale moved. That was not fitted. The one published figure has a ratio of 9
(SparseRL-Sync, arXiv 2605.07330, fig. 5), and ours is 11.

## Where each is used

| | Dtypes | Concentrated | Dense |
|---|---|---|---|
| `make bench-fleet`, and `benchmarks.machines train` | mixed | every 5th step | no |
| `make bench-fleet ARGS=--scenario=uneven` | mixed | noise in 1/30 and in 1/10 of the model | 20%, 80%, and four of 50% in a row |
| The other scenarios | mixed | if asked for | `curve` |
| `make faults` | mixed, and a small FP8 model beside it | every 3rd step | every 7th step |
| `make simulate`, in the tiers with the real roles | FP32, BF16, FP8 and bytes | one version in ten has a tensor of noise | one in ten is all noise |

The simulated network has no bandwidth, so there the sizes test what is decided by size, such as a chain
against a keyframe, and not how long a piece takes. The benchmarks of the codec, the link and the sharded trainer stay
with BF16, because they reinterpret the model's bytes as 16-bit words.

## Decisions

**A concentrated step takes neighbours.** Tensors drawn at random would fall in different pieces, and
even out again. It keeps the number of changes, so that a steady run's limits apply to it as they are.

**A steady run has no dense steps.** Its limits are promised at 3% changed, and one of them compares the worst
version with the median.

**The scenario uses noise as well as training.** Even a dense step shrinks to a quarter, so its largest
piece is a quarter of the largest possible. Noise is the worst case.

**A version in a row is allowed its queue.** A delta of 15 s that is published every 10 s can't arrive within its own
time on the wire, on any system. Each version is therefore allowed 1.5 times what a perfect link would
need from its publish, including what is left of those before it, plus 3 s.

## What they showed at once

With the fan-out of 334e68c:

- The scenario [shows the review's bug](earlier-figures.md#uneven-and-dense-deltas), with the same 2.1 copies.
- Dense deltas in a row cross once, but the first is served after 44 s where 26 are allowed.
- In the simulation, a version of noise costs as much as a keyframe. Workers that are two versions behind then
  choose the keyframe, and take 12 to 14 of its pieces from a relay although peers hold that version. That fails
  `test_joiners_take_a_version_that_has_just_been_folded_from_their_peers`, and it happens with no joiner too.
