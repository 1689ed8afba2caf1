# A grammar's dead end on vLLM passed for a cut

**How it showed.** The regex `no` beside `bad_words: ["o"]` is a 500 from vLLM. The gateway gave a 200 with `abort`, so `segments` started the grammar again and again.
Found by a tester of the clients and connectors.

**Cause.** An error after the first chunk was taken for the engine's death, which leaves the tokens so far sound.

**Fix.** vLLM has words of its own for a request that its scheduler has ended. For a request that may have a grammar they are now a 400.

**Test.** `test_a_grammars_dead_end_does_not_pass_for_a_cut`.

**Cost.** vLLM doesn't say why it ended a request, so one with a grammar or tools that it ends for another reason is a 400 too. A new release may change the words, which the test would show.

**Trying to break it.** Dead ends in regexes, choices, JSON and forced tools were 400s, also at the last token. Killing the engine under such chats still gave `abort` or 503.
