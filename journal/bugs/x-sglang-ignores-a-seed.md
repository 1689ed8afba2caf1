# SGLang ignored a request's seed

**Found by** a search for siblings of [workers that drew the same samples](x-workers-draw-the-same-samples.md).

**How it showed.** Two requests with one `seed` gave different tokens, so a seeded run of TRL or `Workers` didn't repeat.

**Cause.** SGLang's samplers get the seeds only under `--enable-deterministic-inference`. By its source, a request with `min_p` kills such a server.

**Fix.** Our launcher draws a seeded request's token itself, from the seed and the token's position, and bars every other token (`sglang/draws.py`). Any sampler then picks it.
The same is done for each draft, in the place of the grammar's mask, and for `min_p` under deterministic inference. DFLASH and DSPARK have no such place, and refuse a seed by name.
FROZEN_KV_MTP checks its drafts as EAGLE does, so it no longer refuses logprobs under a penalty. A choice's seed is now a hash of the one before, since the next number is often another request's.

**Not taken.** Refusing every seed would end a seeded run of TRL. Handing the seeds to SGLang's own samplers trips an assertion in its default one for GPUs.

**Test.** `test_a_seed_repeats_a_rollout`, `test_one_seeds_draws_follow_the_models_chances` and `test_a_seed_that_speculation_would_ignore_is_refused_by_name`.
No server that speculates or is deterministic runs on a CPU. "drafts" in `test_parts_that_no_server_here_runs_are_corrected` runs SGLang's check of drafts up to its kernel.

**Cost.** Each seeded request has its own softmax in each step, and a sort if it has `top_k`, `top_p` or `min_p`. On a GPU such a step waits for the one before. Neither was measured.
