# vLLM answered from an older version's keys and values

**How it showed.** With `--kv-transfer-config`, a prompt that version 1 had seen was answered under version 2's tag with logprobs that were off by 5.1.
Found by a tester of clients and connectors.

**Cause.** A load resets vLLM's caches, and vLLM takes a connector that has no reset for one that has succeeded.

**Fix.** The gate refuses every load of a server that has a connector. SGLang's outer caches, which we only read about, are refused likewise.

**Test.** `test_a_server_with_a_cache_that_outlives_a_load_is_refused`.

**Cost.** No KV offloading, even by those connectors that do reset. We can't test them here.

**Trying to break it.** A tester of the engines found that the test passed without SGLang's check being called.
`test_an_sglang_with_a_cache_that_outlives_a_load_is_refused` now goes through the engine.
