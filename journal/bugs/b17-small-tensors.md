# B17: a delta of many small tensors is larger than promised

Found by a tester of the core, with the audit's `small_tensors`. [A coding with no tables](../sparse.md) has since cured it, but for the 32 bytes of hash that a cluster sends with each changed chunk.

**Cause.** Each chunk is coded alone, and its tables and its size cost 50 to 170 bytes. That outweighs the coder's gain over XOR where a chunk has
under a few hundred changes, and passes the promise's 64 kB with some thousand such chunks.

**Tried.** Zstandard over a piece's body cures only the first row, so it was not worth a new format. Sizes are in kB, of BF16 that moves by one step.

| Chunks | Words in each | Changed | Allowed | Now | With Zstandard |
|---|---|---|---|---|---|
| 2,000 | 2,048 | 3% | 200 | 222 | 180 |
| 20,000 | 2,048 | 3% | 1,421 | 2,216 | 1,801 |
| 20,000 | 32 | 63% | 251 | 1,341 | 346 |
| 1,000 | 524,288 | 0.02% | 281 | 389 | 296 |
| 2,000 | 16,384 | 3% | 1,149 | 957 | 951 |
| 400 | 524,288 | 0.2% | 749 | 617 | 617 |

**A second attempt** is commit d8187d0, which is in the history and not in the product. It codes the steps of such chunks together, in a new kind of piece.
Every row above then held, and the bits were exact. An unchanged model of 16 GB still took 83 kB, in the framing of its pieces.

**Trying to break it.** A tester found that a worker's cache kept those pieces opened without counting them: 1.2 GB for a model of 128 MiB. That is worse than
the bug, so it stays out until the cache and `Rebuilder` count the opened size. Older nodes would refuse such a piece.

**A third attempt** is commit 4939a49, also in the history alone. A piece is opened only while it is decoded, and the worker took 104 MiB.

**Trying to break that** found no wrong bit in 710,000 chunks of every dtype. But each span of a piece now opens all of its chunks, in Python. With 65,536 small tensors, a worker that
had missed 19 deltas took 113 s where it takes 19, and so missed its 90. That is worse than the bug too. `Pool.open` would have to build only the chunks that are wanted.

**The hashes stay.** A worker could compute them as it decodes, but a relay decodes nothing, and needs them to [assemble the manifest](../seals.md). Without them it would fetch the manifest,
which has a hash for every chunk, changed or not. So a cure needs relays that decode each delta, or that take manifests from their workers. Neither was built.
