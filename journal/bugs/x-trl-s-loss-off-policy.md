# Nothing corrected TRL's loss for FP8 or unpublished steps (K22)

With `every=2`, TRL took rollouts of an older step for its own. Found by a review of the known issues.

**Cause.** TRL weighs tokens by the sampler's logprobs only under `use_vllm`, which also starts an engine.

**Fix.** If the callback's options let a version differ from the trainer, `WorkerRollouts` turns `use_vllm` on for the time of `compute_loss`. So TRL's own correction applies, with its own settings. That patches the trainer, as TRL has no hook there. A weight in `env_mask` would also have changed the loss's denominator.

Off a temperature of 1, the ratio needs the sampler's logprobs of every token, which no reply has. So `quantize`, `every` and `skip_if_busy` are refused there, unless the correction is turned off.

`max_failures` [catches up](x-trl-after-an-outage.md) instead.

**Test.** `test_the_loss_is_corrected_for_a_step_that_was_not_published`.

**Cost.** That refusal.
