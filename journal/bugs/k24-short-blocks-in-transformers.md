# K24: transformers alone misread short blocks of FP8

**Found by** a review of the documents.

**Cause.** Where it dequantises, transformers 5.19 ignores `weight_block_size`, and divides the rows by the number of scales. So it reads 192 rows as twice 96. If they don't divide, it raises.

| Tried or judged | Result |
|---|---|
| Leave unquantised the matrices that it would misread | Built, and taken out. The test passed. But such rows come mostly from a width that is no multiple of 128, as SmolLM2-360M's 960, and then nothing is left to quantise, so `publish` would refuse the model. MiniCPM3 has them too, and vLLM [can't leave that layer alone](k23-names-of-unquantised-layers.md). |
| Give all blocks of such a row or column one scale, so that both readings agree | Not built. The bits would not be those of the promised arithmetic (D57), which are vLLM's quantiser's. |
| A setting for the block size in `config.json` | That code reads none. |
| A `scale_fmt` that transformers rejects | Not built. It would be loud, but then transformers could not read the export at all, and `fp8_block_ue8m0` needs that setting for the engines. |
| Other scales in `model.safetensors` | The export would not be the version. |
| Other scales in a file that only transformers reads (chosen) | It reads the exact weights. |

**Fix.** We had wrongly judged that any further scales would change the version. But `transformers_weights` in `config.json` names an index that vLLM and SGLang never look at, and transformers takes
a tensor from the last shard that has it. So that index lists `model.safetensors` and then a small file of scales, which are repeated for blocks that divide their matrices. `dequantize` is set too, because on a GPU transformers would
otherwise give those scales to kernels that expect blocks of 128. That costs such a model 16 bits for each weight in transformers. So it is done only if a matrix would be misread silently.

The two settings go into the version's `config.json` as it is published, and not into the export's. A worker compares its server's files with the version's, so a server that starts on an export must have the same.
A folder that lacks the extra files makes transformers fail, and never misread. Exports and pins' folders both get them (`weights/short_blocks.py`).

**What remains.** A version that an earlier release quantised, or that was quantised elsewhere, has no such settings. An export must give each file exactly (D8), and with that `config.json` transformers reads only `model.safetensors`,
which must be exact too. So no such export can be read otherwise, and `export` warns.

**Test.** `test_transformers_alone_reads_an_export_rightly`. It ran on a CPU only.

## A report for transformers

> **`Fp8Dequantize` gives wrong weights when a dimension is not a multiple of `weight_block_size`** (5.19.0)
>
> `_dequantize_one` in `transformers.integrations.finegrained_fp8` takes the block size to be `rows // scale_rows`. Block-scaled checkpoints have whole blocks of `weight_block_size` and then one short block.
> For a weight of 192 by 128 with two scales, rows 96 to 127 get the second scale and should get the first. Nothing is raised or logged. For 576 rows with 5 scales it raises, though the checkpoint is valid.
>
> To reproduce, call `Fp8Dequantize(None)._dequantize_one(torch.ones(192, 128).to(torch.float8_e4m3fn), torch.tensor([[1.0], [2.0]]))`. Row 100 is 2, and should be 1.
>
> Suggested fix: when the scales' shape is `ceil(shape / weight_block_size)`, expand them with `repeat_interleave` by that block size, and crop them to the weight's shape.
