# A chat that SGLang ran as a completion was not the same chat

**How it showed.** Found by a tester of clients and connectors.

- After a swap, `segments.chat` sampled without the settings in `generation_config.json`: with `top_k = 1`, 103 of 1,344 tokens were the likeliest.
- With `logprobs` or token ids, a chat ran past a built-in template's stop string, echoed its prompt, and had the wrong `bytes` for part of a character.
- With `logprobs`, a chat that went on by text was refused, since the tokenizing route heeds `add_generation_prompt`.

**Cause.** SGLang's chat route does these things, and its completions don't.

**Fix.** The reply tells the settings as `sampling_defaults`, and `segments` passes them on. Options that a chat ignores are dropped. A token that may be
part of a character is looked up by its id. No route tells a built-in template's stops, so with one a chat with `logprobs` is asked for whole, and one with
token ids is refused.

**Tests.** `test_a_chat_with_logprobs_can_go_on_by_text`,
`test_a_chat_goes_on_with_the_settings_that_the_engine_gave_it`, `test_asking_for_logprobs_changes_neither_a_chat_s_text_nor_its_bytes`
and `test_what_only_a_chat_gets_from_the_server_is_not_lost_with_token_ids`.

**Cost.** That refusal. One more request in each load, and one for each doubtful token, neither measured. Doubtful alternatives have `bytes: null`.
A built-in template is recognized by the words of an error, which a new release may change.

**Trying to break it.** A tester of the engines found that replies which weren't cut equalled stock SGLang's. With a built-in template, `segments.chat` now gets a 400 by
default, since it asks for token ids. The error says what to do.
