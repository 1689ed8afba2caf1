# K24: transformers alone misreads short blocks of FP8 (open)

**Found by** a review of the documents. `test_transformers_alone_reads_an_export_rightly` shows it, and is expected to fail.

**Cause.** Where it dequantises, transformers 5.19 ignores `weight_block_size`, and divides the rows by the number of scales. So it reads 192 rows as twice 96. If they don't divide, it raises.

| Tried or judged | Result |
|---|---|
| Leave unquantised the matrices that it would misread | Built, and taken out. The test passed. But such rows come mostly from a width that is no multiple of 128, as SmolLM2-360M's 960, and then nothing is left to quantise, so `publish` would refuse the model. MiniCPM3 has them too, and vLLM [can't leave that layer alone](k23-names-of-unquantised-layers.md). |
| Give all blocks of such a row or column one scale, so that both readings agree | Judged, not built. The bits would not be those of the promised arithmetic (D57), which are vLLM's quantiser's. |
| A setting in `config.json` | That code reads none. |
| Other scales, or more of them, in an export | The export would not be the version. |

A worker's transformers engine repeats the scales as it loads, and is right.
