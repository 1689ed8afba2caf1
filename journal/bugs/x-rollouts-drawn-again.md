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

SGLang's scheduler tells each step of such a request, as for a stream. Its detokenizer still gets the tokens only at the end, since it can repeat text between two steps (`sglang/progress.py`).

**Tests.** `test_a_rollout_keeps_the_tokens_that_it_had_when_its_worker_ended`, `test_progress_has_the_reply_s_own_tokens_and_versions` on each engine, and `tests/worker/test_progress.py`.
Once, real vLLM's core was killed after 133 tokens of a chat of 1,206, and then its worker after 86. Both went on to the tokens, reasoning and tool calls of an unbroken one.

**Cost.** A line for each token. With 32 rollouts on the stand-in, on busy cores, a token took the trainer 106, 117 and 95 µs of processor time, against 32, 28 and 20 without progress. It took the worker 255, 254 and 202, against 161, 156 and 157.
The batches took 11.5, 9.1 and 7.7 s, against 12.6, 8.2 and 7.0. A trainer that falls behind reads many lines at once, which was not measured. Nor was the cost in vLLM's API server.

## With a grammar, a penalty or an image (W19)

**Cause.** A rollout went on as a completion of its ids, and those hold no grammar's state, penalty's counts or image. On SGLang, which can't pause, every swap met that.

**Fix.** A `repetition_penalty` counts the prompt too, so it is simply carried. Any other such rollout sends its whole request again, to `/resume`, with its tokens.

| Engine | How it takes the tokens for its own |
|---|---|
| SGLang | They become the request's output so far, as after a retraction, and its grammar accepts them. They are read in one go. |
| vLLM | Its ranks bar every other token, step by step, by the masks that its runners take for grammars. Its state is in three processes, and a server that the user starts has no hook in its core. |
| transformers | Its sampler picks them. |

The worker checks that the reply begins with them, and takes out their ids, logprobs and spans. So an engine that can't do it gives a 400, and no false sample.

**A sibling.** By its source, SGLang counted penalties and `min_tokens` from nothing again whenever it had retracted a request for lack of memory. The hooks that count resumed tokens cover that too.

| Other designs | Why not |
|---|---|
| Turn the counts into a `logit_bias` | A presence penalty would count twice, and it does nothing for a grammar or an image. |
| A field in the usual request | An older worker would pass it to an engine that ignores it, and the client would join two different draws. A new route gives a 404. |
| Force the tokens on SGLang too | Each swap would repeat all steps so far, so a rollout longer than a version would never end. |

**Tests.** `test_a_reply_goes_on_from_the_tokens_that_it_resumes` and `test_a_resumed_reply_keeps_what_its_options_have_counted` on each engine, `test_a_rollout_with_a_grammar_a_penalty_or_a_servers_limit_is_resumed_after_its_cut`,
`test_its_tokens_go_ahead_of_a_reply_and_leave_that_as_it_was` and `test_what_token_ids_do_not_hold_is_resumed_or_ends_at_its_first_cut`.
Once, four chats of 700 tokens on a real SGLang, of which one had a grammar and two had penalties, met two swaps, and then a killed worker. Each had the tokens and text of an unbroken one.
No image was resumed on SGLang, whose processors need a torchvision that the tests lack. No CPU runs vLLM's second runner or speculation. Where a rank misjudges a position there, the worker's check refuses the reply, and the rollout is drawn again as before.

**Cost.** On vLLM a resumed rollout takes its steps twice. On SGLang each step of a rollout from `Workers` is a message, as a stream's is.
32 rollouts of 200 tokens of a tiny model took 4.5, 4.4 and 4.8 s with that, against 4.3, 4.6 and 4.8 s, on busy cores.
