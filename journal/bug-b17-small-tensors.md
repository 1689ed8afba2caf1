# B17: a delta of many small tensors was larger than promised

Found by a tester of the core, with the audit's `small_tensors`.

**Cause.** Each chunk was coded alone, and its tables and its size cost 50 to 170 bytes. That outweighs the coder's gain over XOR where a chunk has
under a few hundred changes, and passes the promise's 64 kB with some thousand such chunks.

**Fix.** For a chunk with few changes, the kernel gives its steps with no entropy coding, beside its usual coding. A piece codes those together, with its table of
sizes, as a [pool](../docs/format.md#pooled-piece). It does so only if that saves 3% and 512 bytes, so no delta grows, and a usual one is the same byte for byte.
Opening a pool gives chunks in the old coding 3, so the kernel's decoder has not changed. Zstandard over each piece was tried first, and cured only the first row.

Sizes are in kB, of BF16 that moves by one step, in whole pieces as a trainer cuts them. Times are of one thread on a busy machine, from one run.

| Chunks | Words in each | Changed | Allowed | Before | Now | Coding, ms | Decoding, ms |
|---|---|---|---|---|---|---|---|
| 2,000 | 2,048 | 3% | 200 | 223 | 117 | 27 → 41 | 8 → 19 |
| 20,000 | 2,048 | 3% | 1,421 | 2,219 | 1,163 | 219 → 291 | 61 → 114 |
| 20,000 | 32 | 63% | 251 | 1,343 | 140 | 143 → 249 | 30 → 130 |
| 1,000 | 524,288 | 0.02% | 281 | 398 | 239 | 259 → 316 | 81 → 74 |
| 2,000 | 16,384 | 3% | 1,149 | 959 | 923 | 81 → 98 | 27 → 21 |
| 400 | 524,288 | 0.2% | 749 | 626 | 626 | 127 → 134 | 62 → 62 |
| 400 | 524,288 | 3% | 7,010 | 5,961 | 5,961 | 179 → 169 | 52 → 51 |

**Tests.** `tests/codec/test_small_tensors.py`, `tests/cluster/test_pooled_pieces.py`, a golden file, and the fuzzers' `pooled_piece`.

**Cost.** A new format, `WRP2`. Earlier releases refuse such a piece and say to upgrade, so the trainer must be upgraded last, and there is no going back while one
is kept. All the ranks of a trainer must be of one release. A chunk with few changes is read twice, and an open pool takes up to 4 MiB more than its piece.

**Still open.** Each piece costs 137 bytes of framing, and its tables up to about 750 more. Where almost nothing changes, the coder gains too little to pay for that.
An unchanged model of 16 GB takes 83 kB (`test_a_large_model_that_does_not_change_costs_64_kb_at_most`), and 100,000 tensors with one change each take 271 kB, where 258
are allowed. Pooling smaller savings would move the first limit from 12 GB to about 40. Beyond that, a sparse delta needs fewer pieces.

**Trying to break it.** At first a piece kept its pool open, and a tester showed that a worker's cache then held 1.2 GB for a model of 128 MiB. Now a pool is opened only
for the moment of decoding, and `Rebuilder` opens 32 MB at a time, or one chain: `test_a_piece_keeps_nothing_of_its_opened_pool`.
