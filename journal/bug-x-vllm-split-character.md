# After a cut inside a character, vLLM repeated the prompt, and stopped on it

**How it showed.** A rollout of `segments` had its whole prompt in its text. If the prompt held a stop string, the rollout ended
with `stop` just after the cut. Found by a tester of clients and connectors.

**Cause.** The continuation's token ids end inside a character. `tokenizers.DecodeStream` then takes none of its prompt for spelled, so
vLLM's first text is the decoding of everything.

**Fix.** The gate sends such a request to vLLM without its stop strings. The text and the stop come from a second of vLLM's
detokenizers, whose prompt ends at the last whole character (`vllm/split.py`). So the split character is no longer lost either. Having the
cut drop its last tokens would have been simpler, but drawing again only those that split a character is not a fair sample.

**Test.** `test_a_prompt_that_ends_inside_a_character_is_not_repeated`.

**Cost.** Each request decodes a few tokens more. Only for such a prompt: a choice that meets a stop string has no `routed_experts`, and
goes on unseen until the request's other choices end, or with `prompt_logprobs` until its own last token.
