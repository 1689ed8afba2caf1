# The transformers engine left out Gemma 2's cap on attention scores

**How it showed.** With scores near the released cap of 50, FP32 logprobs were off by up to 1.7 from those of a trainer that applies it. Found by an independent test of the clients.

**Cause.** transformers' default attention, SDPA, ignores `attn_logit_softcapping`.

**Fix.** A model with that setting is built with eager attention.

**Test.** `test_a_cap_on_attention_scores_is_applied`.

**Cost.** Such a model holds a prompt's whole matrix of scores. A trainer that uses SDPA leaves the cap out itself, and so should use another attention.
