# The warm-up kept a sound vLLM from serving

**How it showed.** After a version whose `generation_config.json` had `"temperature": 0`, every vLLM worker was stale for good. One with `--skip-tokenizer-init` never served.
Found by a tester of clients and connectors.

**Cause.** The worker's own first requests ask for four choices and for logprobs. vLLM refuses the first if it is greedy, and the second without a tokenizer, and that failed the load.

**Fix.** They have their own temperature, and need no tokenizer. If vLLM refuses them for any other setting, the load succeeds without them.

**Tests.** `test_a_warm_up_that_vllm_refuses_fails_no_load`, and `test_a_new_configuration_gets_a_new_server`, whose version is now greedy.

**Cost.** A server that refuses the warm-up compiles its sampler for the first client.
