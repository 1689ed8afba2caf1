# W30: vLLM answered with garbage after a diverged version was rolled back

**How it showed.** A version with one NaN served some rollouts, as token 0 with a 200. After the rollback, 20 of 20 replies had the good version's hash and other tokens. Found by an independent test of the engines.

**Cause.** A load had vLLM free the cache's blocks, which leaves their memory as it is. Attention gives a block's unused end a weight of zero, and zero times NaN is NaN. Apart from that, vLLM picks a token from any logits.

**Fix.** Each load zeroes the memory of the caches, which recurrent states share, also if only the adapter changes. All of vLLM's routes now reach its engine through `Generations`, which asks for each token's logprob and fails the request at a NaN. A NaN or +inf in any logit makes that logprob NaN. It is a 503, so `Workers` asks again.
SGLang's sampler replaces a single NaN logit by a low number, which the check for even draws can't see. So its trial after each load now also scores a token as part of a prompt, where nothing is replaced.

**Test.** `test_a_diverged_version_leaves_nothing_in_the_cache`, `test_logits_that_are_no_numbers_give_no_token` and `test_a_version_with_a_nan_in_one_logit_is_not_served`.

**Cost.** A load writes the whole cache once. A request that wants no logprobs pays for one a token. With a tiny model, on 4 busy cores, old and new alternately:

| Seconds | Before | After |
|---|---|---|
| A load, with a cache of 2 GB | 0.059, 0.054, 0.066 | 0.140, 0.133, 0.158 |
| 16 choices of 200 tokens, without logprobs | 0.62, 0.61, 0.95 | 0.98, 0.91, 0.91 |

**Not taken.** `VLLM_RAISE_ON_LOGIT_NANS` raises in the rank, which ends the server, and counts no infinity. One trial token after each load would wait behind every paused rollout's prompt, and would miss a version that overflows on some prompts.

**Left.** Within one version, a prompt that overflows can spoil blocks for later requests. Those get the error too, until the next load. On SGLang, single logits that overflow for some prompts only are still hidden by its sampler.

**A first try** asked for flat logprobs, which turned the first of a prompt's from `null` into `{}`. An independent test of the fix found it (`test_a_prompts_first_token_has_no_logprobs`).
