# SGLang's finished choices were cut, and its last chunk was dropped

**How it showed.** A tester of the engines suspected both.

- In a chat with `n` above 1, a choice that had met its stop string came back as `abort` if a swap cut another. A client would continue it past its end.
- A streamed reply lacked the chunk with `routed_experts`, unless it had asked for usage too.

A third suspicion was refuted: SGLang holds back the ids with the text that may begin a stop string, so a cut leaves no hole.

**Cause.** SGLang's chat stream gives every `finish_reason` at its very end. And the gateway took any chunk without a choice for the usage.

**Fix.** Such a chat is asked as one request for each choice, and their streams are merged. The gateway holds back only a chunk that has the usage.

**Tests.** `test_a_cut_leaves_a_choice_finished_that_has_met_its_stop_string` and `test_an_engine_s_own_last_chunk_reaches_the_client`.

**Cost.** A connection and a template for each choice, and the prompt is shared only through SGLang's prefix cache. Not measured.
