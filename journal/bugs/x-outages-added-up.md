# A rollout that kept gaining tokens ended its batch

**Found by** an independent test of [an earlier fix](x-a-second-failure-ends-a-batch.md), which caused it.

**How it showed.** With `patience_s=15`, four outages of about 1.2 s during one rollout raised `Unavailable`.

**Cause.** That fix replaced the rule that new tokens renew the patience, so all outages added up.

**Fix.** Both rules hold. `max_tokens` bounds the renewals.

The first try counted only the failed request's tokens. A second independent test showed that it missed those that a draining worker returns, as after SIGTERM. Now all of the rollout's count.

**Test.** `test_outages_add_up_only_while_the_rollout_gains_no_token`.

**Cost.** None.
