# A malformed tool call vanished from vLLM's reply

**How it showed.** A chat that wasn't streamed lost all its text from `<tool_call>` on, or had a call with broken arguments. vLLM itself returns that as
text. Found by a tester of clients and connectors.

**Cause.** Every request is streamed from vLLM, so that a cut keeps its tokens. Its streaming parser can't take back what it has begun to treat as a call.

**Fix.** At the end of such a stream the gate asks vLLM for the whole reply, and gives it the same tokens in place of generating (`vllm/replay.py`).
That reply replaces the chunks. One that is cut is still made of the chunks.

**Test.** `test_a_malformed_call_is_left_as_text_as_in_vllms_whole_reply`.

**Cost.** A chat with tools is templated and tokenized twice, and its reply is sent to the worker twice. Not measured.
