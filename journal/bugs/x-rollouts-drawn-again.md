# A rollout that started again favoured short replies

`Workers` dropped a rollout that a drain had cut, and drew it again. Long ones are cut more often. Found by a review of the known issues.

**Cause.** All of a rollout's requests went to one worker, and a draining one refuses the next.

**Fix.** Each request is retried by itself, on any worker. So the rollout goes on from its tokens. At first that also held back a finished rollout for the request that only divides its text, as an independent test found. That one now gets a single try.

**Still open.** A worker that dies takes its unsent tokens with it, and a cut rollout with a grammar, a penalty or an image can't go on. Streaming every reply would save the first kind, and was not built. Repeating a seed was considered: it gives the same draws only on the same version and batch.

**Test.** `test_a_rollout_keeps_the_tokens_that_it_had_when_its_worker_ended`.

**Cost.** None.
