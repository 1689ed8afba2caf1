# A streamed chat with logprobs was a 503 through SGLang, and ids ran ahead of logprobs

**How it showed.** Every streamed chat with `logprobs` or token ids failed on a healthy server. Found by a tester of the clients and connectors.
The test for that then failed once: of 300 choices with `n = 2` on busy cores, 2 lacked a logprob, and had another under the wrong token.

**Cause.** The client's `stream` was sent to the tokenizing route, which refuses it. And SGLang makes a chunk from its live list of ids, but from the text and logprobs of a moment before.
The worker paired them chunk by chunk. A reply that was cut there would also have had more ids than logprobs.

**Fix.** `stream` is left out. The worker asks for each chunk's count of tokens, and keeps the ids beyond it for the next.

**Tests.** `test_a_chat_that_is_run_as_a_completion_can_be_streamed` and `test_ids_that_sglang_sends_early_wait_for_their_logprobs`.

**Cost.** A `usage` in each chunk from the server, if ids are asked for. Not measured.

**Trying to break it.** 700 mixed requests equalled SGLang's own replies. Of about 740 cut choices, each with ids had as many logprobs.
