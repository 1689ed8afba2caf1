# SGLang's finished choices were cut, and its last chunk was dropped

**How it showed.** A tester of the engines suspected both.

- In a chat with `n` above 1, a choice that had met its stop string came back as `abort` if a swap cut another. A client would continue it past its end.
- A streamed reply lacked the chunk with `routed_experts`, unless it had asked for usage too.

A third suspicion was refuted: SGLang holds back the ids with the text that may begin a stop string, so a cut leaves no hole.

**Cause.** SGLang's chat stream gives every `finish_reason` at its very end. And the gateway took any chunk without a choice for the usage.

**Fix.** Such a chat is asked as one request for each choice, and their streams are merged. The gateway holds back only a chunk that has the usage.

**Tests.** `test_a_cut_leaves_a_choice_finished_that_has_met_its_stop_string` and `test_an_engine_s_own_last_chunk_reaches_the_client`.

**Cost.** A connection and a template for each choice, and the prompt is shared only through SGLang's prefix cache.

**Trying to break it.** A tester of the engines sent 64 chats at once, each with `n` = 32, and about a quarter failed as if SGLang had restarted. Each choice asked for its own
proof of the version, those queued behind 2,048 templates on SGLang's event loop, and a timeout counted as a restart. Now:

- At most 64 such choices are waiting for their first token, so the loop stays free to answer the worker's watch.
- One proof serves all the replies that had begun when it was asked for.
- A proof has no time limit. Only the watch decides that a server hangs, and it cuts the replies.

`tests/worker/test_sglang_bursts` checks these. The burst, of two tokens a choice, now takes 9 s on a busy machine, against 2 s straight to SGLang.
While SGLang has a queue, these choices hold at most 64 places in it, so other requests get ahead of them.

After that, about 14,500 choices matched their tag's model, through 14 swaps, a pause and two restarts of SGLang.
