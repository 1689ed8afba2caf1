# With token ids, a chat with a grammar skipped its reasoning on SGLang

**How it showed.** With a reasoning parser, SGLang's chat obeys `regex` or `ebnf` only after `</think>`. Through `segments.chat` the grammar bound from the first token.
Found by a tester of the clients and connectors.

**Cause.** A chat with token ids [runs as a completion](x-sglang-chat-as-completion.md), and only the chat route defers a grammar. By reading, `--enable-strict-thinking` hangs on the same flag.

**Fix.** A completion can't set that flag, so both are a 400 that says to leave out the ids.

**Test.** `test_a_chat_with_a_grammar_reasons_first_or_is_refused`.

**Cost.** That refusal, even for a chat whose template has thinking turned off.

**Trying to break it.** Of 400 mixed requests, chats without ids equalled SGLang's own, and those with ids and a grammar were refused.
