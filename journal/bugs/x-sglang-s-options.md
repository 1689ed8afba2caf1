# Three options meant something else on SGLang

**Found by** an independent test of the clients.

**How it showed.** With a `repetition_penalty` of 2, TRL by itself repeated none of the prompt's tokens in 60, and through SGLang 11.

| Cause | Fix | Test |
|---|---|---|
| Its `repetition_penalty` counts only the reply. | Our launcher counts the prompt too (`sglang/options.py`). | `test_a_repetition_penalty_counts_the_prompt_as_a_trainers_does` |
| Its `ignore_eos` turns off `stop_token_ids`. | The launcher looks for those itself. | `test_ignore_eos_leaves_a_requests_own_stop_tokens` |
| It ends at a `stop` string before `min_tokens`. | The launcher looks for stop strings itself, and tells the detokenizer which match to cut at (`sglang/stops.py`). | `test_a_stop_string_counts_only_after_min_tokens` |
| It adds `logit_bias` after the penalties, and applies those in the order of a set. | Biases come first, then `repetition_penalty`, then the others. | `test_a_bias_comes_before_a_repetition_penalty` |

That search also looks back by a stop string's bytes. SGLang's own went by the tokens that its tokenizer spells it in, and a model may use more.

**Not taken.** Refusing `min_tokens` beside `stop` came first, and turned away an ordinary request.

**A first try** let the last of `min_tokens` end a reply, as our transformers engine did, where vLLM waits for one more. An independent test of the fix found that, and the order. Both engines now share vLLM's rule (`integrations/stop_strings.py`).
It also found that SGLang ignored `include_stop_str_in_output`, which now sets its `no_stop_trim`, and that under `ignore_eos` our own engine's `min_tokens` didn't bar the end token.

**Special tokens.** SGLang also looked for stop strings in special tokens that the text skips, so `stop="text"` ended a reply at `<|endoftext|>` (`test_a_stop_string_inside_a_skipped_token_ends_nothing`). The search now leaves those tokens out, and so also finds a string that they interrupt.
Its built-in templates end a turn by a stop string that is a whole special token, so such a string still counts. The worker's own search at a cut (`sglang/endings.py`) had the same fault, and follows the same rule.

**Speculation.** By its source, a server that speculates counts only the last token of each step, and applies that count to all of the next step's tokens. Penalties and `min_tokens` are now refused there. Correcting them would need a count for each node of the draft's tree, and no such server makes tokens in the tests.
