# Proving a delta into a patch

## The problem

A worker decodes each delta into a second buffer, and then reads all of that buffer again. At 140 GB it needs 280 GB of memory, and its engine reloads every weight, although a step changes 1 to 3% of them.
A *patch* lists the changed elements. With one, a worker can prove a version before the commit without writing its buffer, and an engine can take only what has changed.

This page covers the codec's part: `codec/patch.py` and `kernel/records.c`. **No worker uses it yet.** The last section gives the steps.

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
