# W18: SGLang sampled at random from a model whose logits were NaN

**How it showed.** With `SGLANG_SANITIZE_NAN_LOGITS`, which [grammars need](x-sglang-dead-ends.md), a version with a NaN in one layer was loaded, and its random tokens had its tag.
Found by a review of the documents.

**Cause.** SGLang replaces each NaN by the same number, and only logs it.

**Fix.** On such a server a load ends with one greedy token for one prompt. If its logprob is that of an even draw, the load fails, and the worker refuses until a later version has loaded.

**Test.** `test_a_version_whose_logits_are_nan_is_not_sampled_at_random`.

**Cost.** One token at each swap, which was not measured. A model whose logits are truly all equal is refused too.

**Trying to break it.** A version of NaNs gave a 503 with the reason, and the next sound one was served within a second.

**NaN for only some prompts**, as after an overflow. On such a server every request now asks for the logprob of the likeliest token at each step. If even that is an even draw's, the request is a 400
that says why. A sound step's likeliest token is always likelier. `--rl-on-policy-target` rounds logprobs to BF16, so that rounding of the value counts too.
The tests are `test_a_prompt_whose_logits_are_nan_is_not_sampled_at_random` and `test_an_even_draw_is_told_by_the_likeliest_token`.
44 kinds of request gave the same replies with the check and without. That flag needs a GPU's attention, so it was run only by setting it in the sampler of a server on a CPU.

**Its cost.** 16 choices of 100 tokens on a tiny model took 1.25 to 1.6 times as long, for a client that wants no logprobs. There the model itself costs almost nothing. It was not measured on a GPU.
A server without the variable pays nothing, and dies of a NaN when it samples.

**Trying to break that.** A tester sent 122 requests to each of three servers, and they equalled stock SGLang's in text, calls and endings. All 560 requests with NaN logits were refused.
The tester also found the tests that these fixes replaced to be as strict as the old ones.

**But a sound echo was refused**: 4 requests of 8 at a temperature of 100. An echo was not asked for the likeliest token, since SGLang would then score the whole prompt, so any token as likely as an even draw's failed it.
The worker now adds the echo itself, unless the client wants those scores, and an echo is checked like any other request (`test_a_sound_echo_may_have_a_token_as_likely_as_an_even_draw`).
None of 24 was refused, at temperatures of 1 to 100. An echo of token ids costs one more request to SGLang for each prompt, and `echo` must be a boolean.

**One logit that is NaN or +inf** for only some prompts left no such trace, since SGLang replaces it before it takes logprobs. Our hook in its sampler now gives that step an even draw's logprobs (`test_one_logit_that_overflows_for_only_some_prompts_fails_those`).

**A server that gives no logprobs** (J5) can't hide it either: every request asks for them, whole, and a reply without them is refused (`test_a_reply_without_logprobs_is_not_taken_for_sound`).
