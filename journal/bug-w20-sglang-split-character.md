# W20: a cut on SGLang dropped whole characters before a split one

**How it showed.** With `--stream-interval 8`, the ids of a cut choice ended with `€pdp€lmi` and part of a character, and its text lacked `€lmi`. That hit 4 choices of 8. `segments` goes on by ids, so its text had a hole.
Found by a tester of the engines' fixes.

**Cause.** While a step's text ends inside a character, SGLang sends its ids, and holds its text back from the last space on. It gives the rest when the reply ends, but a cut closed the stream.

**First fix.** On a server with an interval over 1, a cut had SGLang abort the replies that have token ids. It was not extended to every server, and is gone:
an aborted reply gets one more token, and [ends with `abort` even if that token is its end](bug-x-sglang-tool-calls.md), so `segments` could go on past the end.

**Fix.** The worker follows each choice's ids and text. If at a cut the last step had no text, or its text ended in a space, the worker closes the stream, has SGLang detokenize the ids,
and sends the rest. A completion with logprobs and no ids is asked for its ids too. A reply with neither is left as it is, since its text is all that it says.

**Tests.** `test_a_cut_keeps_the_whole_characters_before_a_split_one`, `test_a_cut_does_not_wait_for_the_next_step_to_give_that_text` and, on the real server, `test_a_cut_has_the_text_of_all_its_tokens`.
Eight clients crossed 12 swaps of a real worker at intervals of 1 and 8. Each time, all 120 cut choices that had begun had the text of their ids or logprobs.

**Cost.** One request to SGLang for each such choice. In that run at an interval of 1, swaps paused serving for 0.5 to 0.7 s, and 0.4 to 0.7 before. A swap waits for those, and up to 3 s if it or that client is slow.

**Still open.** If SGLang dies there is nobody to ask, since the worker has no tokenizer (`test_the_whole_characters_before_a_split_one_outlast_sglang_s_death`).
Asking beforehand, at each such step, would put a round trip after every token of indentation, and would still miss the last step.
