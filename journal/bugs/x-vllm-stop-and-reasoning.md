# A stop string moved vLLM's reasoning into the answer

**How it showed.** With `--reasoning-parser deepseek_r1` and a stop string that was never reached, a chat that wasn't streamed lost the end of its reasoning,
and had `ink>` or `</think>` in its answer. With `qwen3`, `reasoning_tokens` was too low. Found by a tester of the clients and connectors.

**Cause.** Every request is streamed from vLLM, so that a cut keeps its tokens. With a stop string the text lags the ids, and that streaming parser goes by the ids but cuts the text.

**Fix.** With a reasoning parser, every chat that isn't streamed ends with vLLM's own whole reply, [as one with tools does](x-malformed-tool-call.md).
A reply that is cut is made of the chunks, so the gate gives the parser each token's text together with its id. That text may begin a stop string,
so a choice that ends brings its whole message along. A client that streams gets vLLM's own stream, as before.

**Test.** `test_a_stop_string_moves_no_reasoning_into_the_answer_wherever_a_cut_falls`.

**Cost.** Such a chat is parsed twice. With a stop string it is parsed three times, and its tokens are spelled once more. Not measured.

**Trying to break it.** A tester of the clients and connectors named the parser in `--config` or `--structured-outputs-config`, where the worker didn't look.
The server now tells at each load whether it has one, and the test names it in the second way.

**Trying to break it again.** 500 mixed chats equalled vLLM's whole reply. So did the ids of 250 cut choices and 128 rollouts across swaps, though `qwen3` dropped a repeated `</think>` from the text of three.
