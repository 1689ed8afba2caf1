# T40: cut chats with `top_logprobs` lost their tokens

**How it showed.** Of 128 whole chats with 20 `top_logprobs`, cut after about 350 tokens, 11 to 21 came back in the time that a swap can wait. Found by an independent test of the replies.

**Causes, and fixes.** There were three, all on the event loop of vLLM's API server.

1. It made a pydantic object of each logprob. We now write their JSON directly (`vllm/chat_logprobs.py`).
2. We aborted the requests one by one, so the tokens of the others filled every turn between two. All are now aborted at once, and only their replies take turns.
3. It works through a backlog of steps without giving way, unless a step has over 128 requests. For a worker's own server that is now 16. A server that you start needs `VLLM_V1_OUTPUT_PROC_CHUNK_SIZE=16`.

| 128 such chats, on a tiny model and five shared cores | Tokens in each that came back | Came back |
|---|---|---|
| Fix 1 alone, which was our first guess | 878; 1,900 | 6; 19 |
| Fixes 1 and 2 | none; none; 438; 683 | 0; 0; 128; 34 |
| All three | 196; 280; 573 | 128; 128; 64 |

**Test.** `test_a_whole_chats_logprobs_need_no_object_for_each_token`, `test_a_long_chats_logprobs_are_as_vllm_writes_a_short_ones` and `test_the_replies_of_a_cut_are_made_in_turns_of_their_own`. The third fix has none.

**Cost.** More turns of that loop in each step, which was not measured.

**Still open.** The work after a cut still grows with the replies, and the time for it doesn't. Writing each token's JSON as it is made, and passing it through the worker unparsed, were not tried.
