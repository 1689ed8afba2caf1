# A continuation truncated the rollout's own tokens

**How it showed.** With vLLM's `truncate_prompt_tokens`, the segment after a swap was sampled from the last few tokens alone. Its logprobs were off by 4.4 from
those of its version, with no error. Found by a tester of clients and connectors.

**Cause.** `segments` passed on every option that it didn't know, though to the engine the tokens so far are part of a new prompt.

**Fix.** Every field of vLLM's and SGLang's two kinds of request was read with that in mind.

| Option | After a cut it | Now |
|---|---|---|
| `truncate_prompt_tokens`, `truncation_side` | cut the context | left out by ids; `abort` by text |
| `input_ids` | made SGLang ignore the text so far | `abort` by text |
| `include_reasoning=False` | went on without the hidden reasoning | `abort` by text |
| `max_completion_tokens` | was granted anew by text, and ignored or refused by ids | the whole rollout's limit |
| `min_tokens` | was owed anew by text | the whole rollout's limit |
| `json_schema` in a chat | began to apply | left out by ids |
| `prompt_embeds` | was a second prompt | refused |

**Tests.** `test_what_shaped_the_prompt_is_not_applied_to_the_rollouts_own_tokens`, `test_it_does_not_go_on_by_text_from_another_context` and
`test_limits_on_the_length_are_of_the_whole_rollout`. Only the first row was also run against an engine.

**Cost.** Those that end with `abort` used to finish, wrongly.

**Trying to break it.** Chats on vLLM crossed two swaps with these options, and logprobs and lengths were exact. Going on by text was only read.
