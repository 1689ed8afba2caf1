# After a cut inside a character, vLLM repeated the prompt, and stopped on it

**How it showed.** A rollout of `segments` had its whole prompt in its text. If the prompt held a stop string, the rollout ended
with `stop` just after the cut. Found by a tester of clients and connectors.

**Cause.** The continuation's token ids end inside a character. `tokenizers.DecodeStream` then takes none of its prompt for spelled, so
vLLM's first text is the decoding of everything.

**Fix.** The gate sends such a request to vLLM without its stop strings. The text and the stop come from a second of vLLM's
detokenizers, whose prompt ends at the last whole character (`vllm/split`). So the split character is no longer lost either. Having the
cut drop its last tokens would have been simpler, but drawing again only those that split a character is not a fair sample.

**Test.** `test_a_prompt_that_ends_inside_a_character_is_not_repeated`.

**Cost.** Each request decodes a few tokens more. Only for such a prompt: a choice that meets a stop string has no `routed_experts`, and
goes on unseen until the request's other choices end, or with `prompt_logprobs` until its own last token.

**The attempt to break it.** A tester sent 1,000 requests, 557 of them split. Each equalled a stock vLLM that was given the prompt up to its last whole
character. 45 rollouts with 262 cuts, 162 of them inside a character, had exact text. The tester found two leftovers, now fixed:

- An `echo` of token ids garbled the split character and missed a stop string, which the first fix caused. vLLM gives such a prompt its
  text, so it passed for one that came as text. It now does so only if that text gives the same last ids again. The echo itself still ends with U+FFFD.
- The prompt was still repeated if its last tokens decoded whole and all of it did not: after half a character and five special tokens, or with byte
  fallback after an invalid byte. The search now passes over tokens without text, and the gate decodes the whole prompt, as vLLM does.
  That costs one more decoding of each prompt. `test_a_prompt_with_an_invalid_byte_in_its_last_run_of_bytes_is_not_repeated` tests the second case.

Token ids that end with a true U+FFFD get it again at the start of the text. After a cut that is right.

**Still open (W24).** In an echo, whole characters that share their tokens with the split one are in both the prompt's text and the reply's. Shortening the
echo would lose them with `max_tokens` 0, which the gate can't tell from 1. That was reasoned, and not run.

A second tester's 70 requests and 36 cuts with byte fallback were right. But a prompt that ends in 300 special tokens lost the reply's first space there, while 9 did no harm. By reading, that came with this fix. It went with it too, when [replies became the engine's own](../replies.md).
