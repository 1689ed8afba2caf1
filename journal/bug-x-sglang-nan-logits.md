# W18: SGLang sampled at random from a model whose logits were NaN

**How it showed.** With `SGLANG_SANITIZE_NAN_LOGITS`, which [grammars need](bug-x-sglang-dead-ends.md), a version with a NaN in one layer was loaded, and its random tokens had its tag.
Found by a review of the documents.

**Cause.** SGLang replaces each NaN by the same number, and only logs it.

**Fix.** On such a server a load ends with one greedy token for one prompt. If its logprob is that of an even draw, the load fails, and the worker refuses until a later version has loaded.

**Test.** `test_a_version_whose_logits_are_nan_is_not_sampled_at_random`.

**Cost.** One token at each swap, which was not measured. A model whose logits are truly all equal is refused too.

**Still open.** Logits that are NaN only for some prompts, as after an overflow (`test_a_prompt_whose_logits_are_nan_is_not_sampled_at_random`). Only logprobs show that, and we have not tried asking for them in
every request: a chat's stream drops some, and a high temperature gives sound tokens nearly the same. A server without the variable dies of it when it samples.

**Trying to break it.** A version of NaNs gave a 503 with the reason, and the next sound one was served within a second.
