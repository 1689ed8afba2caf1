# W45: the other rows of the review

All were found by a review of the documents and the journal.

| Row | What was done | Result |
|---|---|---|
| K29: vLLM rounded a 16-bit adapter if `lora_alpha / r` is no power of two | The scale goes into B, which rounded it. Such an adapter is now split like one in FP32, which triples its rank (`test_a_scale_rounds_no_factor_of_16_bits`). | Fixed. An FP32 factor still keeps 16 of its 24 bits, which is 256 times finer than BF16 activations. |
| K27: the manual advised `self_check = false` | It now says to copy the verdict, which holds for one setup only. | Fixed, except on Kubernetes, where each pod has its own volume. |
| K28: a draft model keeps old weights | Read only, since a CPU can't speculate. Drafts are accepted by the served model's own probabilities, and the one inexact method is refused. | It costs speed, and gives no wrong answer. |
| J9: one BF16 logprob was off by 0.27 across versions | [Run again](j9-one-logprob-across-versions.md). In FP32, 280,000 tokens across versions were within 1.4e-5. | Not shown. |

[J6](j6-gemma-3-on-amx.md), [J10](j10-cut-copies-and-narrowed-parameters.md), [J12](j12-apertus-in-fp32.md), [K23](k23-names-of-unquantised-layers.md), [K24](k24-short-blocks-in-transformers.md) and [K26](k26-the-self-check-saw-no-image.md) have pages of their own.
