# Every worker's vLLM drew the same samples

**Found by** an independent test of the clients.

**How it showed.** One prompt, sent with no seed to three workers, gave three identical rollouts, for six steps in a row. Such a group has no advantage.

**Cause.** vLLM's seed is 0 by default. By reading, SGLang has the same fault under `--random-seed`, and among one server's data-parallel replicas.
Under deterministic inference it also gives every unseeded request the seed 42, and all of a request's choices the same seed.

**Fix.** Every load reseeds the ranks, alike only for those that share a batch (`vllm/rank.py`, `sglang/seeds.py`). On SGLang each choice also gets a seed of its own.

**Test.** "samples differ" in `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`, `test_its_draws_follow_from_its_load_and_not_from_its_start` and `test_parts_that_no_server_here_runs_are_corrected`. Deterministic inference and data parallelism were not run.

**Cost.** A server's `--seed` no longer repeats its samples. A request's still does.

**Still open.** SGLang ignores a request's seed without deterministic inference, which needs a GPU (`test_a_seed_repeats_a_rollout`, expected to fail). Its default sampler takes no seeds, so a fix would replace that. It was not tried.
