# TRL took an older step's rollouts for its own after an outage (K22)

Off a temperature of 1, nothing corrected the loss for a step that `max_failures` had left unpublished. Found by a review of the known issues.

**Cause.** The ratio needs the sampler's logprobs of every token, which no reply has.

**Fix.** Where TRL can't correct, `WorkerRollouts` has the callback publish that step again before it asks for rollouts. Each try counts towards `max_failures`. So no ratio is needed. Masking the batch was the other option, and would have wasted its rollouts.

The first fix did that within the call for rollouts. An independent test made that call on rank 0 alone, which broke the ranks. So it is done at the end of the step, where all are.

**Test.** `test_a_step_that_an_outage_left_out_is_published_before_its_rollouts`.

**Cost.** Such a trainer waits out the outage, where it trained on while workers still served. It waits for each commit at the end of the step. Any `max_failures` costs one more small collective a step. Not measured.
