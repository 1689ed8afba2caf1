# Bundles, and the rest of the way with AVX2

**The problem.** The stand-in's trainer has one Zen 3 core, which has AVX2 and no more. Its pass took 2.0 s for 2.8 GB, and four times the speed of XOR + zstd allows about 1.5.

Unless they say otherwise, the figures are from an idle Zen 3 VM at 3.24 GHz. A throwaway C program ran [the fused passes](fused-passes.md) on 300 MB of the real trace at 3.8% changed, and
compared every byte and hash. It took the best of 8 in processor time, scaled to 2.8 GB, and we give the median of three such runs. One second is 148 cycles for each *group* of 64 words.

## Where the time went

| Cycles for a group, by `perf` | Hash | rANS | Copies and checks | Finding, packing or applying the changes | Classes | The rest | All |
|---|---|---|---|---|---|---|---|
| Publisher, before | 110 | 80 | 29 | 36 | 6 | 34 | 295 |
| Publisher, after | 110 | 34 | 26 | 23 | 7 | 26 | 226 |
| Worker, before | 110 | 60 | 20 | 27 | 7 | 8 | 232 |

These loops issue about three vector operations in a cycle, of the four that the core can. So only fewer operations help. BLAKE3 alone has 280 for a group, which is 70 cycles at the very best.

## Bundles

rANS asks every word whether it changed, and a step costs about 32 operations for 16 words. Dividing a range by a chance costs 6. So a lane now divides its range by four answers in turn, and
takes one step for the part that is left. One slot is reserved for each of the 16 outcomes, so that no part is empty. The model, the classes and the order of the words are as before, and the
decoder has nothing new to distrust: every slot is some outcome. [The format](../docs/format.md#by-class) has the bytes.

| More bytes than before | 0.02% changed | 0.1% | 0.25% | 0.5% | 1% | real 1.5% | 3% | real 3.8% | real 10% | 30% |
|---|---|---|---|---|---|---|---|---|---|---|
| **Four answers** | 2.5% | 2.3% | 1.2% | 0.46% | 0.27% | 0.13% | 0.04% | 0.03% | -0.02% | -0.06% |
| Eight answers | 19% | 18% | 9.3% | 3.8% | 2.7% | 1.4% | 0.73% | 0.60% | 0.18% | -0.06% |

The reserved slots cost about 11 bytes for a whole chunk, so a chunk in which fewer than 1 word in 256 changed is not bundled, and stays as slow as it was. Eight answers would gain 3% of the pass for 0.7% of
the link, which is as much the limit, and would need a second rule for when to use them.

**The other design, `fours`,** first asks whether any of four words changed, and then asks only those fours' words. A spike of it with AVX-512 decoded at 10.3 GB/s against 7.2 on Zen 5. But it cost 2% more
bytes at 3% changed and 11% at 0.5%, and it packs five lists by a mask, for which AVX2 has no instruction. We did not write it for AVX2.

## What each change gained

| Seconds for 2.8 GB, each row on top of the last one kept | Publisher | Worker | Kept |
|---|---|---|---|
| The fused passes | 1.99 | 1.57 | |
| Bundles of four | 1.63 | 1.39 | yes |
| Bundles of eight instead | 0.05 less | 0.03 less | no |
| The publisher packs steps and classes in one loop, and the other codings read those and not the old chunk | 1.63 | 1.39 | yes: a thread needs 1 MiB less cache |
| Packing lists the eights of words that have a change, and visits only those, in place of a visit for each bit | 1.53 | | yes |
| The worker applies its steps by such a list too | | 1.43 | no |
| The packing loops load four items before they store any | 1.53 | 1.42 | yes: 0.03 less than the row above in the same runs, which is near the noise |
| The worker's hash fetches the next chunk's base | 1.55 | 1.42 | yes: it is meant for AVX-512, where decoding outruns memory |

**Wrong guesses.** We took a visit to a marked bit for nearly free. On Zen 3 two more of them in each group cost over 6 cycles. Then we blamed the lists' remaining time on loads that wait for
earlier stores' addresses, but batching them gained next to nothing. Fetching the next base took 0.57 to 0.70 s with AVX-512 on our busy Zen 5, against 0.60 to 0.64 without, so that gain is not shown either.

## The hash stays as it was

| Cycles for a group | |
|---|---|
| Ours, two sets of lanes, from memory | 107 |
| The library's assembly, in cache | 102 to 105 |
| The seven rounds alone, with no transposing and no parents, in 20 orders of hand-placed instructions | 79 at best, and 81 to 89 for most |
| Ours, one G at a time with three of its words in memory | 110 |
| The same, two Gs at a time | 120 |
| Those two with the rounds unrolled | 135 and 160 |
| Each G in assembly, with one row in registers | 120 |
| Transposing with loads of half a vector | 107 |

With its parents and its transposing, the best order would come to about 91. That is 7% of the publisher's pass, for two thousand lines of generated assembly, and none of the small versions of it gained anything.
We did not interleave the hash with rANS: both are short of vector units, and neither waits for much else.

## Tiny chunks, and the portable kernel

These are from the busy Zen 5. For a chunk of 2 kB, a keyframe went from 19 µs to 9 once rANS made no table for a stream that can't pay for one. A delta went from 8.5 µs to about 7 once
no model was fitted to 48 changes or fewer, which costs such chunks 0.15% more bytes.

The portable kernel shares the bundles and the lists. It also reads three steps' extras at one look, which halved that loop's share of the time at 30% changed.
One run on the idle Zen 3, with 200 MB of `synth` and no hashing, gave these GB/s to encode / apply:

| Changed | 0.5% | 1.5% | 3% | 10% | 80% |
|---|---|---|---|---|---|
| AVX2 | **2.55** / 3.96 | 2.96 / 4.54 | 2.91 / 4.52 | 2.22 / 3.61 | 0.81 / 1.35 |
| Portable | **1.83** / **2.86** | 2.11 / 3.24 | 1.97 / 3.11 | 1.34 / 2.42 | 0.34 / **0.83** |
| XOR + zstd-1 | 2.63 / 3.63 | 1.44 / 2.38 | 0.93 / 1.68 | 0.43 / 1.00 | 0.24 / 0.91 |

## What is left

- Hashing one parity stripe for each block, as HalftimeHash does, would let one pass of NH count for nearly two. On paper it saves 7 cycles, and loses 4 bits of each half. We kept the plainer proof.
- A chunk of 2 kB takes 3 µs to hash, since its two leaves fill two lanes. Hashing several rows at once would fill the others.
