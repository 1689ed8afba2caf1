# A rollout's logprobs depended on its neighbours in the batch

**How it showed.** A short request to a Phi-3 with LongRoPE, beside a long one, had logprobs that were off by 5. Models that ignore `position_ids` were wrong
whenever rows were padded, and some that keep no cache loaded and answered nonsense. Found by a tester of the engines.

**Cause.** The transformers engine put every row in one forward pass. LongRoPE picks its frequencies by the longest row of the pass.

**Fix.** Short and long rows go through separate passes, and a row that crosses the length is read again. Each model is also tried once as it is built. One whose
logits don't depend on `position_ids` is never padded, and one that doesn't fill the cache is refused. Both trials are exact, so no tolerance can misjudge BF16.

**Tests.** `test_a_rollout_gets_the_models_own_logprobs_whatever_runs_beside_it` and `test_a_model_that_does_not_use_the_cache_is_refused`.

**Cost.** Four forward passes of a token or two at each build. A model that ignores `position_ids`, as those with ALiBi do too, takes a pass for each prompt,
and LongRoPE up to two. Neither was measured.

**Trying to break it.** A tester found that Llama 4 passes the trial, yet scales some queries by the cache's width. With `attn_temperature_tuning` it is now never
padded, and so takes a pass for each prompt. The test has that case too.
Sixteen other kinds of model, with sliding windows, ALiBi, learned positions, LongRoPE and experts among them, were within 0.0001 of their own forward pass,
alone and beside a rollout of over 600 tokens.
