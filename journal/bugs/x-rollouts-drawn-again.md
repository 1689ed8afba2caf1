# A rollout that started again favoured short replies

`Workers` dropped a rollout that a drain had cut, or whose worker had died, and drew it again. Found by a review of the known issues.

A reply that takes `t` was kept with a chance of `exp(-t / T)`, if a worker dies unwarned every `T`. With a death a day, replies of 10 minutes were 0.7% too rare. With one an hour, 15%.

## After a drain

**Cause.** All of a rollout's requests went to one worker, and a draining one refuses the next.

**Fix.** Each request is retried by itself, on any worker. So the rollout goes on from its tokens. At first that also held back a finished rollout for the request that only divides its text, as an independent test found. That one now gets a single try.

## After a death

**Cause.** A whole reply's tokens stayed with the engine until its end.

**Fix.** `Workers` asks for *progress*: each step's token ids and logprobs go ahead of the whole reply, with their version once that load counts. If the worker or its engine dies or freezes, they are taken for a cut reply, and `segments` goes on from them.
The step that ends a reply is never sent ahead, so no rollout goes on after an end token. After an error that tells of damaged weights or NaNs, that request's tokens are discarded.

vLLM gives out its tokens' versions only at a choice's end, so they are read from its state of the request. A release that keeps them elsewhere sends no progress.

| Other designs | Why not |
|---|---|
| An ordinary stream | Its tokens have no tag until its end. And vLLM has other parsers for streams, so rollouts that meet no fault might change too. |
| Progress once a second | A reply that ends in that second would be kept, and one that goes on drawn again. |
| Stream without `across_versions`, so that each chunk has a tag | Every swap would drain for `drain_s`. |
| Ask for a few hundred tokens at a time | It only shrinks the bias, and each slice sends and decodes the whole rollout again. |
| Repeat the seed | It gives the same draws only on the same version and batch. |

**Still open.** SGLang is asked only for whole replies, so it has no progress. A rollout with a grammar, a penalty or an image can't go on from its tokens.

**Tests.** `test_a_rollout_keeps_the_tokens_that_it_had_when_its_worker_ended`, `test_progress_has_the_reply_s_own_tokens_and_versions` on each engine, and `tests/worker/test_progress.py`.
Once, real vLLM's core was killed after 133 tokens of a chat of 1,206, and then its worker after 86. Both went on to the tokens, reasoning and tool calls of an unbroken one.

**Cost.** A line for each token. With 32 rollouts on the stand-in, on busy cores, a token took the trainer 106, 117 and 95 µs of processor time, against 32, 28 and 20 without progress. It took the worker 255, 254 and 202, against 161, 156 and 157.
The batches took 11.5, 9.1 and 7.7 s, against 12.6, 8.2 and 7.0. A trainer that falls behind reads many lines at once, which was not measured. Nor was the cost in vLLM's API server.
