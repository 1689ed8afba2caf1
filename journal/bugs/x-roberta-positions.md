# The transformers engine gave RoBERTa's family wrong positions

**How it showed.** From the second token on, logprobs were off by up to 1.07. Found by a tester of clients and connectors.

**Cause.** These models count positions from above their padding token, and we passed positions that count from 0.

**Fix.** As a model is built, a step with our positions is compared with one without. A model that differs counts its own, and its prompts share no pass.

**Test.** `test_a_rollout_gets_the_models_own_logprobs_whatever_runs_beside_it`.

**Cost.** Four more tiny passes when a model is built.

**Trying to break it.** A tester of the engines tried 111 architectures, and they matched.
