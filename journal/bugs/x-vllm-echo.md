# vLLM's echo lacked `prompt_logprobs`, and a cut one counted no tokens

**How it showed.** With `echo` and logprobs, vLLM's own whole reply has `prompt_logprobs`, and ours had none. A cut echo without `return_token_ids` said `completion_tokens: 0` beside its text.
A tester of the engines suspected both.

**Cause.** We stream every request, so that a swap can cut it, and vLLM's chunks have no such field. And an echo's first chunk has the prompt's ids even if nobody asked for ids, which made us count the ids that weren't there.

**Fix.** The gate adds the prompt's logprobs to the first chunk, so a cut reply has them too. Usage is counted only if the reply has token ids.

**Tests.** `test_an_echo_has_the_prompt_logprobs_of_vllms_own`, against a real server, and `test_a_cut_reply_has_usage_only_if_its_tokens_can_be_counted`.

**Cost.** The gate parses the first chunks of such an echo again. It was not measured.

**Trying to break it.** That first test failed once, on a busy machine, and showed another bug. With `n` above 1 vLLM may merge a choice's first output into another's later one, which lacks the prompt's logprobs.
Its stream then raised, where its whole reply would not have. The gate now gives them to every output (`test_a_choice_that_begins_in_anothers_later_output_can_still_echo_its_prompt`).
