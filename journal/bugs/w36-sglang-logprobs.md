# W36: SGLang's logprobs were from after penalties, biases and grammars

**How it showed.** They were off from the published model's by 5.0 under `logit_bias`, and by 0.35 to 1.5 under penalties and `min_tokens`. Found by independent tests of the engines and of a lab's whole loop.

**Cause.** `SGLANG_RETURN_ORIGINAL_LOGPROB` undoes only the temperature. SGLang changes the logits in place before its sampler sees them.

**Fix.** SGLang is started by our launcher, which registers hooks with its plugin framework (`sglang/launch.py`). One keeps a copy of each step's logits from before the options, and takes the logprobs from that (`sglang/sampling.py`).

**Test.** `test_logprobs_are_the_models_own_under_every_option`, `test_a_biased_reply_has_its_logprobs_at_a_cut_and_at_the_contexts_end` and `test_a_cut_reply_with_a_penalty_needs_no_pass_that_a_swap_could_outrun`.

**Cost.** weightrelay must be installed beside SGLang, the command changes, and the hooks name functions of SGLang 0.5.23. A release that lacks one fails at its start. Each step copies its logits once, which was not measured on a GPU.
The hook for EAGLE and NGRAM is from reading, and was not run. Other ways to speculate have none, so there such a request is a 400.

**Not taken.** Undoing the options by arithmetic works for a bias, but not for a grammar or a repetition penalty. Refusing the options would refuse stock settings of TRL. An installed plugin needs no new command, but would change every SGLang in that environment.

**The first fix scored each such reply again**, as the end of a prompt, so that nothing of ours had to run in the server. Independent tests found two faults in it. SGLang reports the vocabulary's last id as 0 in a prompt, so each reply with that token got a 503.
And scoring had to end within the time that a swap gives a cut reply. It also had to refuse logprobs beside images.

| Of 64 cut rollouts of 200 tokens with a penalty, on one core | Lost |
|---|---|
| Scored again | 63 |
| Scored 8 at a time, with 8 s for all | 15, 14 |
| With the hook | 0, 0 |

vLLM had [the same fault under a grammar](k31-vllm-logprobs-under-a-grammar.md).
