# J9: one BF16 logprob was off by 0.27 across versions (not reproduced)

**Found by** a review of the journal, in an earlier run that took it for rounding.

**Tried.** A tiny Qwen2 in BF16 on vLLM made 128 rollouts of about 90 tokens, each through three versions. These are the gaps to transformers in FP32:

| Logprobs | Tokens | Mean | 99.9% | Largest |
|---|---|---|---|---|
| vLLM's, across versions | 11,808 | 0.016 | 0.075 | 0.118 |
| vLLM's, with no swap | 12,960 | 0.016 | 0.080 | 0.109 |
| transformers' own, in BF16 | 11,808 | 0.018 | 0.086 | 0.135 |
| vLLM's, against a wrong version | 11,808 | 2.0 | 7.0 | 9.6 |

So swaps added nothing to rounding. The first run's model and length were not repeated.
