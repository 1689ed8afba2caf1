# `top_p` beside `top_k` or `min_p` kept other tokens than the trainer's

**Found by** an independent test of the clients.

**How it showed.** With `top_k=20` and `top_p=0.5` on a tiny model, TRL by itself drew from 5 tokens, and through SGLang from 20. With `min_p=0.2` and `top_p=0.6`, it drew from 11, and through the transformers engine from 5.

**Cause.** transformers takes `top_p` for a share of what `top_k` has left, and applies `min_p` last. SGLang took it for a share of all. vLLM and our transformers engine applied `min_p` first.

**Fix.** SGLang's launcher bars what `top_k` leaves out before any sampler runs (`sglang/draws.py`). vLLM's ranks apply `top_k` and `top_p` first in a step that has `min_p` too (`vllm/truncation.py`). Our own engine has the new order.

**Test.** `test_top_p_comes_after_top_k_and_before_min_p`, on each engine. No CPU runs vLLM's second runner, whose hook rests on a reading of its source.

**Cost.** One more `topk` in SGLang's steps that have both options. vLLM's steps with both don't use its fused sampler. Neither was measured.

**Not changed.** After a cut, a seeded rollout goes on under a derived seed, so on SGLang it differs from one that no swap met. vLLM would repeat its first draws under the same one.
