# A request with no token to pick killed SGLang

**How it showed.** `{"regex": "(yes|no)", "min_tokens": 5}` killed SGLang's scheduler and cut everyone's rollouts. So did a temperature of 1e39 beside `min_tokens`.
Found by a tester of clients and connectors. Looking for relatives, a grammar with a dead end did it alone, such as `a[^\s\S]`, and so did `min_tokens` with every token among `stop_token_ids`.

**Cause.** With every token masked the probabilities are NaN, and SGLang's sampler raises. vLLM, given the same requests, answers or fails that one request.
The transformers engine has no grammars, and bars tokens by a finite score.

**Fix.** The worker can't tell a grammar that has a dead end. But with `SGLANG_SANITIZE_NAN_LOGITS=1` the server survives one, and fails that request alone.
So unless the server shows that it has the variable, requests that may bar every token are a 400 that names it. The temperature is bounded.

**Tests.** `test_a_grammar_that_leaves_no_token_fails_only_its_own_request`, `test_an_sglang_that_would_die_of_a_dead_end_is_sent_nothing_that_may_have_one` and
`test_numbers_that_are_huge_or_in_quotes_cannot_kill_it`.

**Cost.** Grammars, JSON schemas and forced or strict tools now need a server that was started with two variables. One of them adds a pass over the logits, which was not measured,
and makes SGLang log a model's own NaN and sample on, where it used to die ([fixed in part](x-sglang-nan-logits.md)).

**Trying to break it** found that the fix gave a wrong answer. At a dead end SGLang now streams a random token before its error, and the gateway took that error for a cut.
So a request that may have a grammar is passed on one chunk behind, and that error is a 400. Some servers also make a grammar of tools that are not strict, so a `pattern` in one counts too.

A tester of the clients and connectors then found that SGLang says nothing if the random token ends the request, by `max_tokens` or a stop string. That token is drawn evenly,
so the worker now asks for the logprobs of a request that may have a dead end, and fails it if a choice's last is that of an even draw. A sound token has that logprob, to within 1e-5, only by rare chance.
What those logprobs cost was not measured. A plain chat's stream has no logprob for a last token without text, such as a stop string: its text is then sound, and it ends with `stop`.
Each choice is now held one chunk behind, and not only the reply, and a whole chat's dead end is a 400 too (`test_a_chat_s_dead_end_is_its_own_fault`).
With the added logprobs, 76 of 76 streams with grammars and tools equalled SGLang's own.
The same tester killed such a server by a tool's `patternProperties`, which now count as a `pattern` does.

**Trying to break it again.** After those fixes, all of 1,176 dead ends were refused or ended with an error, and twelve schemas of tools killed no server.

**W21** was that plain chat, which ended with `stop` where it should fail. A server with a tool or reasoning parser streams the logprob of a token without text, so it never had the bug.
On any other, a chat that may have a dead end now goes the way of one with `logprobs`: [as a completion](x-sglang-chat-as-completion.md) where that is the same, and otherwise whole.
So there a chat with a JSON schema comes in one chunk, and loses its tokens if SGLang dies. `--tool-call-parser` avoids that.
The tests are `test_a_dead_end_fails_a_chat_though_its_random_token_has_no_text` and, on the real server, `test_a_dead_end_fails_a_chat_whose_last_token_has_no_text`.
An even draw is now told [by the likeliest token's logprob](x-sglang-nan-logits.md), which works in BF16 too.
A tester's 272 dead ends were all refused. But more chats now came whole, and [a cut could hide their end](x-sglang-tool-calls.md), which is fixed too.
