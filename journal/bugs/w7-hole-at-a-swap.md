# W7: a swap cut a hole in a rollout's text

**How it showed.** With `stop=["</answer>"]`, vLLM sampled 1,500 letters across a swap, and the text had 1,492. Found by the review of the worker.

**Cause.** vLLM sends each token's id at once, and holds back the stop string's length less one from the text. A cut lost those characters, and
`segments` went on from the ids. The transformers engine lost a partial match likewise.

**Fix.** An engine whose text lags now says in each chunk what it withholds. The gateway keeps that from the client, and puts it in the chunk that ends a
cut choice, also when the engine has died. In vLLM's server the gate spells the ids, to tell what is held back (`vllm/stops`).

The first fix asked vLLM to hold nothing back, and trimmed the stop in the worker. A tester found that this changed replies that no swap had cut: `echo` lost
its prompt, an end token could stay in the text or complete a stop string, and parsers saw the stop. So the stopping is vLLM's own again.

A tester then found that a tool parser holds back more, and keeps special tokens. So what is withheld is all that has been spelled less all that has been
sent (`test_a_cut_gives_up_what_a_tool_parser_holds_back`). Once a parser has taken something out of the text, such as a mark of reasoning, the gate finds its place again by what was sent last.

vLLM's chunks have no ids with `include_reasoning: false`, nor with `echo` unless the client asks, so such replies still lacked their last characters. Asking
otherwise would change them: with ids there is no echo, and with reasoning a grammar begins later. So the gate now takes the ids from the engine's `generate`. A hidden reasoning has no
chunks, so a cut before the answer's first chunk gives no text.

**Tests.** `test_a_cut_loses_no_text_that_might_have_begun_a_stop_string`, in the contract of every engine;
`test_a_cut_gives_up_the_text_that_was_held_back_for_a_stop_string`; `TestCutsWithoutTokenIds`; and `test_a_reply_stops_where_vllms_own_does`.

**Cost.** Only for requests to vLLM with a stop string, or with tools and token ids, and not measured: the server parses each chunk again and spells each token a second time.
The gate wraps one public method of vLLM's engine, which a new release may change.

**Trying to break it.** A tester found that the first fix lost the prompt of an `echo`, and changed four other replies. vLLM now
does its own stopping again.

With the second fix, a tester of the engines found that replies which weren't cut equalled stock vLLM's.
