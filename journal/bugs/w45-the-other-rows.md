# W45: the other rows of the review

All were found by a review of the documents and the journal.

| Row | What was done | Result |
|---|---|---|
| K29: vLLM rounded a 16-bit adapter if `lora_alpha / r` is no power of two | The scale goes into B, which rounded it. Such an adapter is now split like one in FP32, which triples its rank (`test_a_scale_rounds_no_factor_of_16_bits`). | Fixed. An FP32 factor still keeps 16 of its 24 bits, which is 256 times finer than BF16 activations. |
| K27: the manual advised `self_check = false` | It now says to copy the verdict, which holds for one setup only. | Fixed, except on Kubernetes, where each pod has its own volume. |
| K28: a draft model keeps old weights | Read only, since a CPU can't speculate. Drafts are accepted by the served model's own probabilities, and the one inexact method is refused. | It costs speed, and gives no wrong answer. |
| J9: one BF16 logprob was off by 0.27 across versions | Not run again. In FP32, 280,000 tokens across versions were within 1.4e-5. | Not shown. |
| J12: Apertus was off by 1e-3 in FP32 | Read only: vLLM keeps the parameters of its activation in BF16, whatever the dtype. | Not settled. |
| J6: Gemma 3 on SGLang's kernels for AMX | Read only, since they don't run here. That path has no rotary scaling. The self-check may or may not show it. | Open. |
| K23, K24: an FP8 export, outside a worker | Not tried. Nothing of ours runs there. | Open. |
| K26, J10: what one prompt of text can't show, and models that transformers lacks | No reference is at hand. | Open. |
