# W36: SGLang's logprobs were from after penalties, biases and grammars

**How it showed.** They were off from the published model's by 5.0 under `logit_bias`, and by 0.35 to 1.5 under penalties and `min_tokens`. Found by independent tests of the engines and of a lab's whole loop.

**Cause.** `SGLANG_RETURN_ORIGINAL_LOGPROB` undoes only the temperature. SGLang changes the logits in place before its sampler sees them.

**Fix.** Such a reply is sent again as the end of a prompt, whose logprobs no option touches (`sglang/scoring.py`). That covers completions, chats and `/generate`, the likeliest tokens, and replies that a swap has cut.

**Test.** `test_logprobs_are_the_models_own_under_every_option` and `test_a_biased_reply_is_scored_at_a_cut_and_at_the_contexts_end`.

**Cost.** One more pass over the reply's tokens, only for a request that has such an option and wants logprobs. SGLang takes no prompt in the last places of its context, so such a rollout ends up to 5 tokens sooner there, and a batch's longest prompt sets the limit for all of it. With images or sounds it is a 400, since token ids alone don't bring those back.

**Not taken.** Undoing the options by arithmetic works for a bias, but not for a grammar or a repetition penalty. Refusing the options would refuse stock settings of TRL.

**Still open.** Under a grammar, vLLM's logprobs are among the allowed tokens alone (`test_logprobs_under_a_grammar_are_the_models_own`). Its runner masks the logits in place, and offers no hook before that. Scoring again can't serve there, since a rollout across versions has outlived the weights of its earlier spans.

**A first try** compared the scored ids with the reply's. SGLang reports the vocabulary's last id as 0 there, so each reply with that token got a 503. An independent test of the fix found it. Now only the count is compared, and the reply keeps its own ids.

**The fix brought a smaller fault, which is only partly mended.** Scoring must end within the time that a swap gives a cut reply. In an independent test, 63 of 64 cut rollouts of 200 tokens got a 503, on one core, where none had before.
Scoring now counts as the engine's work, which gives it 8 s and not 3 (`test_scoring_counts_as_work_so_that_a_swap_waits_for_it`). That alone changed nothing, since SGLang scored them all in one step.
With 8 requests at a time, 15 and 14 of 64 are lost (`test_a_cut_reply_with_a_penalty_needs_no_pass_that_a_swap_could_outrun` shows the cause). The fix stays, since wrong logprobs under a good tag are worse than an error.
