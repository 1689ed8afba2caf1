# SGLang's `return_prompt_token_ids` and `return_meta_info` were refused or ignored

**How it showed.** A chat with either got a 400 that said to set `stream=false`, which the client had done. With `return_token_ids`, as `segments` asks, both were ignored. A tester of the engines suspected it.

**Cause.** We stream every request, and SGLang refuses both in a stream. A chat with token ids runs as a completion, which has neither.

**Fix.** They go the way of `logprobs`. A plain chat with `return_prompt_token_ids` runs as a completion, so a cut returns its tokens and the prompt's. One with `return_meta_info` is asked for whole, and with
`return_token_ids` too it is a 400 that says so.

**Test.** `test_a_chat_gets_what_sglang_would_not_stream`, against a real server.

**Cost.** SGLang gives meta info only with the whole reply, so [a swap waits a moment for that](x-sglang-tool-calls.md).
