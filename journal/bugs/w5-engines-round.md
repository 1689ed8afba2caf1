# W5: engines rounded the weights, under the version's tag

**How it showed.** A BF16 version whose `config.json` said `float16` was run by vLLM in FP16, and its
logprobs were off by 2.6. SGLang does the same, also for `float32`. Found by the review of the worker.

**Cause.** Engines take their dtype from that file, and cast what they load. The same went for a dtype
that the operator gave, for FP32 tensors among BF16 ones, and for `--quantization`.

**Fix.** `integrations/precision.py` says which dtype a version needs. vLLM is started with it, and again
if it changes. SGLang is asked for its own. A dtype that can't hold the weights is refused. For the few
wider tensors, vLLM's rank watches which dtype its loaders copy them into, and transformers falls back on
FP32. SGLang can't be watched, so it gets only those that it is known to keep.

**Tests.** `test_it_computes_in_the_weights_dtype_whatever_the_configuration_says`,
`test_a_wider_tensor_is_not_rounded`, `test_a_dtype_that_would_round_is_refused`,
`test_no_weight_is_rounded` and `test_what_sglang_would_round_fails_the_load`.

**Cost.** Versions that were served rounded are now refused, until the trainer casts the tensors that the
error names. An FP32 version is run in FP32, where vLLM used to halve it. A load with wider tensors passes
each of its operations through Python, which was not measured.

**Trying to break it.** A tester had SGLang round a multimodal model all the same, since it picks its dtype from `text_config` and the worker read the
top level. The worker now follows SGLang's rule, and asks for `--dtype` if the server's overrides name one. A tester also had a sound Llama 2 refused for its
FP32 `rotary_emb.inv_freq`, which no engine reads. That is now let through, and so is a wide tensor whose values the engine's dtype has, which costs a
pass over such tensors at each load. Tests: `tests/worker/test_sglang_fitness.py` and `test_wide_tensors_that_lose_nothing_are_served`.
