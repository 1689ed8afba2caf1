# W18: SGLang sampled at random from a model whose logits were NaN

**How it showed.** With `SGLANG_SANITIZE_NAN_LOGITS`, which [grammars need](bug-x-sglang-dead-ends.md), a version with a NaN in one layer was loaded, and its random tokens had its tag.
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

**Still open**, where no logprob tells.

- A server with neither a tool nor a reasoning parser streams a chat without the logprobs of tokens that have no text. If all its random tokens are such, it seems to have ended soundly
  (`test_logits_that_are_nan_fail_a_chat_though_its_random_tokens_have_no_text`). Asking for chats whole shows them, and is done for grammars. For every chat it would end streaming.
- An echo is not asked for the likeliest token, since SGLang would then score the whole prompt. Its own logprob is enough in FP32, and in BF16 it was missed.
- A server that refuses logprobs, as one kind of speculative decoding does, is not asked for them.
