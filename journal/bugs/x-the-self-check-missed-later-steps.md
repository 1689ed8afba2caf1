# The self-check passed an engine that was wrong only after the prompt

**Found by** reading the self-check, for a report that a tiny Qwen3-Next on vLLM was off by up to 1.1.

**How it showed.** Made-up logprobs that were off by 0.5 for every token after the prompt passed. No real engine is known to be wrong in that way.

**Cause.** It took one median over 31 tokens of a prompt and 16 that followed, so the 16 could not move it. SGLang only scored a prompt, and made no token at all.

**Fix.** SGLang makes 16 of its 48 tokens too, and the last 16 have a median of their own. Its tolerance is wider, since one choice of an expert may move all of vLLM's, which are the same token.

**Test.** `test_an_engine_that_is_wrong_only_after_the_prompt_is_refused`.

**Cost.** 16 steps of SGLang's for each setup. A setup that has passed on a host is not compared again.

**That report is explained by rounding.** A worker's vLLM served a tiny Qwen3-Next in BF16, after prompts of 2 to 1,400 tokens that were read 128 at a time.
Against transformers in FP32, a rollout's median token was off by 0.013 to 0.033 and its worst by 0.27. transformers' own BF16 was off by 0.022 to 0.045, and 0.23.
Batches gave the same. In long rollouts across loads single tokens were off by 1.2 to 1.7, but the worst in transformers' own BF16 was as far off. Probably rounding had picked another expert.
