# A rollout that started again favoured short replies

`Workers` dropped a rollout that a drain had cut, and drew it again. Long ones are cut more often. Found by a review of the known issues.

**Cause.** All of a rollout's requests went to one worker, and a draining one refuses the next.

**Fix.** Each request is retried by itself, on any worker. So the rollout goes on from its tokens. At first that also held back a finished rollout for the request that only divides its text, as an independent test found. That one now gets a single try.

**Still open.** A worker that dies takes its unsent tokens with it, and a cut rollout with a grammar, a penalty or an image can't go on. A reply that takes `t` is kept with a chance of `exp(-t / T)`, if a worker dies unwarned every `T`. With a death a day, replies of 10 minutes are 0.7% too rare. With one an hour, 15%.

None of these was built:

| Design | Why not |
|---|---|
| Stream every reply, and go on from its tokens | vLLM says which version made each token only in a choice's last output, which a broken stream lacks. Its tokens would have no tag. |
| Stream, and keep only the tokens from before the first swap | That would help rollouts that are shorter than a step, whose bias is the least. It is the next thing to try, and costs the trainer an event for each token. |
| Stream without `across_versions`, so that each chunk has a tag | Every swap would drain for `drain_s`. |
| Ask for a few hundred tokens at a time | It only shrinks the bias, and each slice sends and decodes the whole rollout again. |
| Repeat the seed | It gives the same draws only on the same version and batch. |

**Test.** `test_a_rollout_keeps_the_tokens_that_it_had_when_its_worker_ended`.

**Cost.** None.
