# Through SGLang, a malformed tool call became a sound one

**How it showed.** A chat with tools, not streamed, whose model said `rm {"path": "/tmp` and ran out of tokens, came back with the call `rm {"path": "/tmp"}`.
SGLang's own reply has no call. Text that might have begun a call was lost. Found by a tester of clients and connectors.
[vLLM had the same](x-malformed-tool-call.md).

**Cause.** Such a chat was streamed from SGLang, so that a cut kept its tokens. The streaming parser closes partial JSON, and never gives up what it holds back.

**Fix.** It is asked for whole. That alone would have lost its tokens at a cut. So the gateway now tells the engine
to `hurry` such a request: SGLang is told to abort, and answers with what it has. Chats that were asked for whole because of their logprobs or meta info gain that too.
Since the text of such a reply lacks an unfinished call and its logprobs don't, `segments` doesn't go on from it by text.

**Tests.** `test_a_chat_has_the_calls_and_the_text_of_sglangs_whole_reply`,
`test_a_whole_chat_that_is_hurried_has_its_tokens_so_far` and `test_a_cut_gives_a_whole_reply_a_moment_to_come`.

**Cost.** A swap waits for those replies: for 0.1 to 0.2 s and a step of SGLang's as a rule, and 3 s at most. If SGLang dies, such a chat gets a 503 in place of its tokens so far.
A chat with both `return_token_ids` and `return_meta_info`, which used to ignore the second, is a 400.

**Trying to break it.** Ten clients sent such chats across six swaps. All 81 replies were sound, and their logprobs matched their tags.

**That abort could pass a stop string.** SGLang gives an aborted choice one more token, and doesn't check it for an end. With a likely stop string, 26 of 148 aborted choices had it in their text,
and `segments` would have gone on after it. The worker now ends such a choice there, with `stop` (`test_a_whole_chat_that_is_cut_at_its_stop_string_has_stopped`).
After the fix, none of 384 choices in eight cuts had the stop string in its text.
Nor did any of a tester's 251 aborted whole choices.

**It could pass a stop token too**, and that tester showed the wrong answer: in 6 of 10 rollouts that were cut, `segments` went on after EOS. Of 270 aborted choices with a likely EOS, 116 had it last.
A whole chat is now asked for its output ids, which the client gets only if it asked. If the last is among `stop_token_ids`, or is an end by the model's or the tokenizer's files, the choice ends with `stop` or `tool_calls`, without that token's text.
The tests are `test_a_whole_chat_that_is_cut_at_its_stop_token_has_stopped` and the three after it. On the real server none of 82 aborted choices had EOS, no complete JSON said `abort`, and none of 4 rollouts that were cut went on past the end.

It costs a cut one request to SGLang for each distinct last token. A step of speculative decoding that has a stop token before its last fails the reply, whose tokens are lost (W19). So does a stop token whose text kept a forced call from being parsed. Those were run only on a stand-in.
By the code, a finished choice still says `abort` if it has a tool call and a stop string. Its text lacks the call, so `segments` could go on only from before that.
A stop string of a built-in template is not seen unless it is such a token, since no route tells them.
