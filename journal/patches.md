# Proving a delta into a patch

## The problem

A worker decodes each delta into a second buffer, and then reads all of that buffer again. At 140 GB it needs 280 GB of memory, and its engine reloads every weight, although a step changes 1 to 3% of them.
A *patch* lists the changed elements. With one, a worker can prove a version before the commit without writing its buffer, and an engine can take only what has changed.

This page covers the codec's part: `codec/patch.py` and `kernel/records.c`. The last section gives the steps to use it, and [one-copy](one-copy.md) says how the worker took them.

All figures but the spikes' were taken on a busy Xeon VM with AVX-512, at a load of over 100 on 32 cores. So they are processor seconds, they are higher than an idle core's, and only their ratios mean much.

## What the spikes showed

The first spike kept the decoder's own mask and steps, for deltas that are coded by class. It ran on an idle 32-core EPYC VM with AVX2, on 12 GB, three times.

| GB/s of weights | 1 thread | 16 | 32 |
|---|---|---|---|
| Decoding into a second buffer | 2.01, 1.93, 1.78 | 22.7, 20.4, 20.2 | 30.7, 21.0, 23.4 |
| Proving into a mask and steps | 1.93, 1.99, 2.02 | 23.9, 22.0, 22.9 | 30.7, 23.0, 28.0 |
| Reading the second buffer again | 16.5, 14.2, 7.9 | 75, 60, 52 | 64, 45, 48 |

We had guessed that leaving out the writes would make the pass much faster. It didn't, because decoding and BLAKE3 set its speed. So today's first pass is the roofline.

The second spike listed the changes by comparing each chunk with its base after decoding it. That added 0.17 to 0.24 processor seconds for each GB to a decode of 0.24 to 0.31. A separate pass over both buffers took 0.23 to 0.33.

## The form of a patch

`python -m benchmarks.codec.patch_forms --size 300MB --seed 77` keeps every form runnable, and compares each result with numpy's. These are ms for each GB of BF16 weights at 3% changed, with AVX-512 and then AVX2.
Applying includes the read-back, which is about 140 by itself. Making compares two whole blocks in the outer caches, so it costs about twice what it does within the proof.

| Form | Size at 1%, 3% and 10% changed | Make | Expand | Apply |
|---|---|---|---|---|
| A mask and steps | 7.2%, 9.3%, 16.3% | 179, 185 | 192, 203 | 252, 367 |
| Positions of 32 bits, with old and new bits | 4.0%, 12.1%, 40.1% | 189, 212 | 34, 35 | 233, 244 |
| Gaps of one byte, with new bits | 1.6%, 4.5%, 15.0% | 192, 208 | 162, 173 | 200, 211 |
| Gaps, with old and new bits | 2.6%, 7.6%, 25.1% | 208, 208 | 45, 38 | 205, 223 |
| **The same with a seal, as built** | 2.6%, 7.6%, 25.1% | 190, 232 | 54, 49 | 217, 228 |

- **A mask and steps** cost 6.25% of the weights however little changes, and adding a step twice corrupts a weight.
- **Positions** are the quickest to expand, but at 3% they take all the room that a host has.
- **Gaps with only the new bits** are the smallest. But a rank also needs the old bits, to check what it replaces and to predict its checksum.
  Fetching them from the buffer makes expanding three to four times as dear, and the worker could not write its buffer until the slowest rank had staged.
- **Gaps with both** need no buffer, and storing the new bits twice is harmless. The price is that 12% of the weights holds only 4.8% changed in BF16, and 4% in FP8, where a change takes three bytes.

**Each record has a seal,** which is a checksum of its bytes, its chunk's number and the patch's identity. A rank predicts its checksum from the patch, so without a seal, rot in the patch would pass the rank's own check.

## The passes

The proof shares the worker's first pass. Where that streams each stretch to the second buffer, the proof compares the stretch with its base while both are in the cache. So one rule serves every coding, every dtype and chains.

`python -m benchmarks.codec.passes --size 400MB --threads 1 --rounds 3 --seed 31337` gave these processor seconds for each GB, with every hash and change compared.

| Changes | Instructions | Today's first pass | Today's second | Prove | Expand | Apply and read back |
|---|---|---|---|---|---|---|
| 3% | AVX-512 | 0.645 | 0.149 | 0.728 | 0.094 | 0.248 |
| 3% | AVX2 | 1.082 | 0.139 | 1.108 | 0.090 | 0.267 |
| 3% | portable | 2.079 | 0.240 | 2.029 | 0.083 | 0.336 |
| uneven | AVX-512 | 1.115 | 0.132 | 1.154 | 0.085 | 0.638 |
| uneven | AVX2 | 1.563 | 0.151 | 1.563 | 0.086 | 0.726 |
| uneven | portable | 2.152 | 0.201 | 2.586 | 0.092 | 0.882 |

The patch took 7.6% of the weights, and with uneven changes 9.9%. There, applying includes decoding 29 dense chunks in place.
On four threads with AVX-512, three seeds gave 0.734, 0.652 and 0.650 for the proof, against 0.603, 0.589 and 0.570 for the first pass.

**The proof misses its roofline.** It takes about 12% longer than the first pass with AVX-512, and 6% longer with AVX2, since listing the changes is arithmetic and the streamed stores that it replaces were nearly free.
It is usually quicker than today's two passes together. Whether it wins once many threads saturate memory has not been measured.

A throwaway script alternated the two passes on 32 MB at a time, and took the median of the ratios. The rows build on each other, and repeated runs differ by about 0.03.

| Change | Proof over first pass, AVX-512 | AVX2 | Expand, s for each GB | Apply |
|---|---|---|---|---|
| The first version, sealed with BLAKE3 | 1.25 | 1.18 | 0.10 to 0.11 | 0.29 to 0.33 |
| Seal with the memory check under a fixed key, while the record is copied. Applying also prefetches. | 1.16 to 1.22 | 1.09 to 1.11 | 0.08 | 0.20 to 0.24 |
| Take the positions from the decoder's masks, where one delta is coded by class | 1.13 to 1.15 | 1.07 to 1.09 | the same | the same |
| Gather the bits in batches of four | 1.11 to 1.12 | 1.05 to 1.07 | the same | the same |

We had guessed that hashing a record of 7.5% would be too cheap to matter. It was a quarter of the cost of expanding. Packing the old and new bits with vector instructions is untried.

**One record may take 1 MiB by default.** At first only the patch's total was bounded. With uneven changes, a few dense tensors then filled it, and 260 of 973 chunks were left out. With the limit, 26 were.
The limit is not a share of the chunk, because small tensors such as FP8's scales change everywhere and should still be patched.

## On an idle machine

`python -m benchmarks.codec.passes --size 500MB --copies 24 --threads 16 --usual-only --rounds 2 --seed 90217` ran on 12 GB, on a 32-core EPYC VM with AVX2. It ran three times at cd62d906 and three times with patches, in turn. Every hash was compared.

| GB/s of weights, on 16 threads | cd62d906 | With patches in the kernel |
|---|---|---|
| Today's first pass | 20.4, 21.7, 22.4 | 18.1, 21.5, 20.7 |
| Today's second pass | 48.6, 49.5, 57.0 | 43.0, 47.9, 46.0 |
| The publisher's pass | 18.7, 19.5, 19.7 | 17.2, 19.1, 16.7 |
| Proving into a patch | | 15.8, 18.8, 13.6 |
| Expanding it for ranks | | 9.6, 10.1, 8.2 |
| Applying it, and reading back | | 14.7, 17.4, 13.1 |
| 140 GB by today's two passes (projected), s | 9.8, 9.3, 8.7 | 11.0, 9.4, 9.8 |
| **140 GB into a patch (projected), s** | | **8.9, 7.5, 10.3** |

The target is about 7 s for a whole worker, so the bare proof already misses it. It takes 0.80 to 0.83 processor seconds for each GB, against 0.69 to 0.75 for today's first pass.
Expanding takes only 0.15 to 0.18, and yet is the slowest, since it kept fewer than two of the 16 threads busy.

The old passes were slower in the new code, in every pair of runs. In its first and third runs the VM waited 6 and 7 s for its host's cores, against 0.3 to 2 s in the old code's, and in the quiet second pair they differ by 1 to 3%.
So these runs neither show nor rule out that sharing the loops with the proof has cost them a few percent.

## The steps to one copy in a worker

1. **Give a worker with engines one buffer and one patch.** In `worker/buffers.py`, the standby buffer becomes a file beside the active one, of 12% of the weights, and `Room` counts that in its place.
   Its pages are touched only up to `PatchWriter.used_bytes`. A worker that serves from the buffer itself keeps two buffers and today's passes.
2. **Prove in place of decoding.** In `worker/building/passes.py`, `Passes.apply` calls `PatchWriter.prove` where it calls `decode_rows`, with the part's layout and rows.
   It notes the hashes and checks in a second table beside `Contents`, whose own table goes on describing the buffer. Chunks that no piece changes get `publish_unchanged`, and keep their digests.
   The worker keeps the pieces of the chunks in `left_out()`, within its budget, or fetches them again after the commit.
3. **Begin a new patch for each attempt.** `PreApplier` makes a new `PatchWriter` when the pending attempt changes, once the old attempt's calls have ended. An attempt that is never committed has then written only the patch.
4. **Let ranks stage early, and exchange only on the worker's word.** Pieces arrive before their manifest, so the worker publishes records before it can compare their hashes.
   `Builder._verify` compares the second table with the manifest, in place of `find_wrong`, and only then names the patch's `identity` to the engines.
   If a published chunk was wrong, the ranks may have staged it. So the worker begins a new patch or asks for a full load, and never publishes that chunk again.
5. **Catch up by chains.** `Builder._build` gives `prove` one link for each delta of the route, through `storage/rebuild.py`. A chunk whose base has rotted is proved from its keyframe with no base, and so is left out.
6. **Write the buffer after the commit.** First wait for, or void, every load that pins the buffer, and stop giving pins. For each share of rows, `Contents.writing` forgets the hashes, `Patch.apply` stores and reads back,
   and `Contents.note` takes the proof's digests for the rows that passed. The other rows are decoded in place by `decode_rows` and read back, or repaired as rot is today. The buffer then has its new manifest.
   If a tensor was left out, engines load it from the buffer, so this step comes before their swap. Otherwise it comes after, but before the next proof, which needs the buffer as its base.
7. **Restart from a mixed buffer.** A kill leaves chunks of the old version, chunks of the new one, and at most one torn chunk for each thread. `take_up_leftovers` and `Passes.find_out` already hash every chunk, and the builder makes those that differ.
   It must use a buffer's chunk as the base for that same chunk, and fetch a torn one from its keyframe. The patch is thrown away, since its checks' key died with the process.
8. **Reuse the patch's memory** once the buffer is written and every engine has staged or been given up on. A rank that was frozen meanwhile gets `Corrupt`, and takes a full load.
9. **A new layout or a keyframe** has no patch. Prove it with no room for records, and after the commit decode it in place or into a new buffer that takes over the old pages.
10. **Test it** with kills and freezes during steps 2, 6 and 7, in the simulation and the fault campaigns, and measure the peak memory at every density.
