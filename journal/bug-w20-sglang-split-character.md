# W20: a cut on SGLang dropped whole characters before a split one

**How it showed.** With `--stream-interval 8`, the ids of a cut choice ended with `€pdp€lmi` and part of a character, and its text lacked `€lmi`. That hit 4 choices of 8. `segments` goes on by ids, so its text had a hole.
Found by a tester of the engines' fixes.

**Cause.** While a step's text ends inside a character, SGLang sends its ids, and holds its text back from the last space on. It gives the rest when the reply ends, but a cut closed the stream.

**Fix.** If the server's interval is over 1, a cut has SGLang abort the replies that have token ids, and waits for their ends, as it does for a whole chat. The same case then lost nothing,
and in five cuts of 20 choices, running or queued, with and without grammars, text, ids and logprobs agreed.

**Test.** `test_a_cut_has_a_stream_of_long_steps_ended_so_that_its_text_catches_up_with_its_ids`.

**Cost.** On such a server a swap waits for those ends, about 0.15 s on a tiny model, and up to 3 s if it or a client is slow. The split character may show as U+FFFD.

**Still open.** With the default interval of 1 it takes a token that holds both, or a run of tokens that each end inside a character: 1 of 259 cut choices of random bytes. The same abort should mend that,
but would change every swap under load, which has not been tried. A reply with logprobs and no ids is not waited for either. `test_a_cut_keeps_the_whole_characters_before_a_split_one` shows it with a stand-in server.
