# A malformed tool call vanished from vLLM's reply

**How it showed.** A chat that wasn't streamed lost all its text from `<tool_call>` on, or had a call with broken arguments. vLLM itself returns that as
text. Found by a tester of clients and connectors.

**Cause.** Every request is streamed from vLLM, so that a cut keeps its tokens. Its streaming parser can't take back what it has begun to treat as a call.

**Fix.** At the end of such a stream the gate hands the same tokens to vLLM's maker of whole replies (`vllm/replay`).
That reply replaces the chunks, but for their logprobs. One that is cut is still made of the chunks.

**Test.** `test_a_malformed_call_is_left_as_text_as_in_vllms_whole_reply`.

**Cost.** The reply to a chat with tools is parsed twice, and its text and ids are sent to the worker twice. Not measured. The gate wraps one more of vLLM's methods.

**Trying to break it.** A tester of the engines found 45 chats with tools equal to stock vLLM's, but broke the first fix, which put the whole request through vLLM again. That fetched its images again. If a URL had
expired, a finished rollout became a 400. If the picture had changed, it entered the API process's cache and not the core's, and the next chat about it was aborted.
Now only the last step runs again, with the first pass's request and rendering. `test_an_image_is_fetched_once` checks that.

The same tester found that the replay spelled all logprobs again in one go. For 1.3 million of them vLLM was silent for over 10 s, and the worker cut everyone's rollouts.
The replay now has none, and the gateway keeps those of the chunks (`test_a_whole_reply_replaces_all_of_its_chunks_but_their_logprobs`).
See also [a busy vLLM](x-busy-vllm.md).

After those fixes, 80 of 80 chats with tools equalled stock vLLM's, logprobs included.
