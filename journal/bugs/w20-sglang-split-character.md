# W20: a cut on SGLang dropped whole characters before a split one

**How it showed.** With `--stream-interval 8`, the ids of a cut choice ended with `€pdp€lmi` and part of a character, and its text lacked `€lmi`. That hit 4 choices of 8. `segments` goes on by ids, so its text had a hole.
Found by a tester of the engines' fixes.

**Cause.** While a step's text ends inside a character, SGLang sends its ids, and holds its text back from the last space on. It gives the rest when the reply ends, but a cut closed the stream.

**First fix.** On a server with an interval over 1, a cut had SGLang abort the replies that have token ids. It was not extended to every server, and is gone:
an aborted reply gets one more token, and [ends with `abort` even if that token is its end](x-sglang-tool-calls.md), so `segments` could go on past the end.

**Fix.** The worker follows each choice's ids and text. If at a cut the last step had no text, or its text ended in a space, the worker closes the stream, has SGLang detokenize the ids,
and sends the rest. A completion with logprobs and no ids is asked for its ids too. A stream with neither is left as it is, since its text is all that it says.

**Tests.** `test_a_cut_keeps_the_whole_characters_before_a_split_one`, `test_a_cut_does_not_wait_for_the_next_step_to_give_that_text` and, on the real server, `test_a_cut_has_the_text_of_all_its_tokens`.
Eight clients crossed 12 swaps of a real worker at intervals of 1 and 8. Each time, all 120 cut choices that had begun had the text of their ids or logprobs.

**Cost.** One request to SGLang for each such choice. In that run at an interval of 1, swaps paused serving for 0.5 to 0.7 s, and 0.4 to 0.7 before. A swap waits for those, and up to 3 s if it or that client is slow.

**Trying to break it.** In 22 swaps at intervals of 1, 3 and 4, a tester's 250 cut choices had the text of their ids, but for these two bugs.

**An echo whose prompt had a special token** still lost its text, in 8 cut choices of 8. SGLang echoes a string as it is, so the text of the ids didn't begin with it.
The echo is now kept out of the comparison (`test_a_cut_echo_has_all_its_text_though_its_ids_do_not_spell_its_prompt`). Across six swaps, 24 of 24 were right.

**CJK characters were repeated**, with no cut at all. At an interval of 4, `中文。中文，中文。` came as `中文。中文，中文文。`, in 4 whole replies of 4. At 1 it takes tokens that hold a character and part of the next.
SGLang sends an unfinished step's text if a CJK character is last, and moves its offset back if the next step is unfinished too. Its own stream has the bug, and the worker streams for clients that don't.
Where a completion's text says something twice that ends in such a character, the worker now has the ids detokenized, and drops the repeat if that makes the two agree. A completion that isn't streamed is asked for its ids.
At an interval over 1, a chat that isn't streamed is run as a completion where that is the same, and otherwise whole.
The tests are `test_a_whole_completion_does_not_repeat_what_sglang_s_stream_does`, `test_a_model_may_repeat_itself` and, on the real server, `test_long_steps_repeat_nothing_in_a_whole_reply`.
The tester's four replies now equal SGLang's whole ones, and 24 of 24 cut choices of such tokens had the text of their ids, where none of 18 had.
It costs a request to SGLang for each such place, also where the model does repeat itself, which was not measured. A chat that now comes whole loses its tokens if SGLang dies.

**Still open.** A client that streams without ids or logprobs gets SGLang's own stream, with its repeats. So does such a chat that isn't streamed, at an interval of 1 (`test_a_plain_chat_does_not_repeat_what_sglang_s_stream_does`).
A chat's stream has ids only after its end, and its text alone doesn't tell a repeat from `谢谢`. The way taken at longer intervals would serve, but on every server each chat with no `max_tokens`, or with a parser of reasoning,
would then lose its tokens when SGLang dies. So it was left at those.

If SGLang dies there is nobody to ask, since the worker has no tokenizer (`test_the_whole_characters_before_a_split_one_outlast_sglang_s_death`).
Asking beforehand, at each such step, would put a round trip after every token of indentation, and would still miss the last step.

**Trying to break it again.** Another tester's 640 requests equalled stock SGLang's, and none of 370 aborted whole choices had an end token. But on a busy server 16 of 156 cut choices still lost characters, as SGLang then merges steps into one chunk.
Such a chunk now counts as lagging (`test_a_cut_keeps_them_too_if_a_busy_server_has_merged_its_steps`), which costs each such cut choice one request to detokenize. The same case then lost nothing. With invalid bytes, a repeat can be missed: 8 of 600 simulated streams.

**W25 is open, and no fix was tried.** If a later character of a stop string is split across tokens, SGLang's stream sends the start of that string. The worker streams for clients that don't, so they get it too, where a stock whole reply has none.
The ids are right. Holding back the text's tail for such a client should mend it.
