# The transformers engine aborted every batch of a model with router logits

**How it showed.** A Mixtral whose `config.json` had `output_router_logits` was ready, and ended any two choices with `abort` after one token. Found by a tester of the engines.

**Cause.** With that setting transformers computes a training loss in every pass, which raises when the mask is wider than the tokens.

**Fix.** The engine turns the setting off. Its trial of a new model is now a padded batch of two, so another such failure refuses the version beforehand.

**Test.** `test_a_model_that_is_trained_with_its_routers_logits_runs_in_a_batch`.

**Cost.** None.

**Trying to break it.** Mixtral, Qwen2-MoE, Qwen3-MoE, OLMoE, GraniteMoE and gpt-oss ran on a real worker with the setting on, with two choices, alone
and beside a long rollout. All finished, with their own logprobs.
