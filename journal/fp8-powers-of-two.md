# FP8 scales that are powers of two

**Problem.** DeepGEMM on Blackwell takes only scales that are powers of two (UE8M0). SGLang there, and vLLM 0.32 by default on Hopper too, dequantise
other FP8 weights at each load and round them again. A review gave our `fp8_block` weights to vLLM's function. It changed 95% of them, by 2.6% of their norm.
So the engine served other weights than the version's hash named.

**Options.** The weights are the 106 million of SmolLM2-135M's projections, in 7,500 blocks. The error is the norm of the difference from BF16, as a share of the weights' norm.

| Scale | Error as served | What vLLM's requantising changes |
|---|---|---|
| `maximum / 448`, as `fp8_block` has it | 3.74%, where the published weights have 2.645% | Nearly every value |
| That scale, rounded up to a power of two, as the engines' own quantisers do | Not measured apart | No value, but the scale and the bytes of 435 blocks |
| The least power of two that is at least `maximum / 464` (chosen) | 2.658% | Nothing |

The second option was the obvious one. But a maximum between 224 and 232 times its scale rounds down to 224. The engine then finds that half of the scale will do, and doubles
every weight of the block. The values are the same, but the engine's bytes are not the version's, so they can be neither compared by checksum nor patched in place.
With 464, which is the greatest value that rounds to 448, such a block gets the halved scale at once. Every rounded maximum is then above 224, and requantising is the identity.
Blocks whose maximum is under 0.0001 get the scale 2^-22 under both rules.

The scale is found from the maximum's exponent and fraction, with no logarithm or division, and on the host. The kernel and the device only multiply by its exact reciprocal, so neither needed a change.

**What it costs.** `python -m benchmarks.codec.fp8` gave these, for GRPO steps of that model.

| Learning rate | Bytes changed, `fp8_block` | `fp8_block_ue8m0` | Delta, `fp8_block` | `fp8_block_ue8m0` |
|---|---|---|---|---|
| 1e-6 | 0.0120% | 0.0116% | 22,095 bytes | 21,761 bytes |
| 3e-6 | 0.0347% | 0.0332% | 51,964 bytes | 50,883 bytes |
| 1e-5 | 0.1096% | 0.1064% | 134,726 bytes | 133,990 bytes |

We had guessed that deltas would shrink more, since a block keeps its scale when its maximum moves. But a block's maximum is its largest weight, which a small step hardly ever moves in BF16.
The error barely grows because E4M3 has the same relative precision over its whole range. Only the maximum, which `fp8_block` keeps exactly, and the subnormals lose.

**The mark.** `quantization_config` gets `"scale_fmt": "ue8m0"` and the scales stay FP32, as in DeepSeek-V3.1. By that mark vLLM turns `VLLM_USE_DEEP_GEMM_E8M0` on, SGLang rounds
the scales of activations likewise, and transformers casts the scales to E8M0 on a GPU. The mark is for the whole model, so a `quantize` that has both forms is refused.

**Not run.** Both engines' requantising functions ran on a CPU, SGLang's without its last step, which packs the scales for DeepGEMM. No DeepGEMM kernel ran.
