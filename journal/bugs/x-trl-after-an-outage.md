# TRL took an older step's rollouts for its own after an outage (K22)

Off a temperature of 1, nothing corrected the loss for a step that `max_failures` had left unpublished. Found by a review of the known issues.

**Cause.** The ratio needs the sampler's logprobs of every token, which no reply has.

**Fix.** Where TRL can't correct, `WorkerRollouts` has the callback publish that step again before it asks for rollouts. Each try counts towards `max_failures`. So no ratio is needed. Masking the batch was the other option, and would have wasted its rollouts.

**Test.** `test_a_step_that_an_outage_left_out_is_published_before_its_rollouts`.

**Cost.** Such a trainer waits out the outage, where it trained on while workers still served. Its ranks agree on a version's fate before its rollouts, and not after the next step. Not measured.
