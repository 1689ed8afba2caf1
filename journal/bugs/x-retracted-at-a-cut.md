# SGLang dropped the tokens of a request that it had retracted, at a swap

**Found by** an independent test of the engines.

**How it showed.** With a full cache, SGLang set a rollout aside after some 1,400 tokens. A swap cut it, and it got `abort` with no token, 4 times of 4. `segments` then drew it again.

**Cause.** SGLang answers for a waiting request from its API server, which has no tokens of a whole reply before its end.

**Fix.** Our launcher sends such a request's tokens out as it does a running one's (`sglang/resuming.py`). The same rollouts then kept 1,412 to 1,415 tokens, and `segments` went on from them.

**Test.** `test_a_request_that_waits_for_memory_keeps_its_tokens_at_a_cut`.
