# W45: an engine computed otherwise than the trainer, in a way that no list named

**How it showed.** A review of the documents found that only lists of settings stood between a version and such an engine. An independent test of the clients then found several that were on none.
vLLM with a context beyond LongRoPE's original length was off by 1.7 on average, and SGLang with dynamic rotary scaling by 1.5. SGLang also ignored StableLM's `use_parallel_residual` and OLMo 3's rotary base, and let one long request change a whole batch's LongRoPE.

**Cause.** The self-check compared vLLM only with itself.

**Fix.** The self-check now also has transformers score its 48 tokens, from the same buffer (`integrations/reference.py`). SGLang's first load does the same.
No fixed tolerance fits: rounding alone gives 0.0004 on one model and 0.07 on another. So transformers computes in FP32, one layer at a time, and in the weights' dtype.
vLLM's median token may be five times as far from the first as the second is, and at least 0.02. Tiny random models in BF16, and one real one, on a CPU:

| Model | vLLM's gap | Rounding | Verdict |
|---|---|---|---|
| 18 sound tiny ones, with experts, a gated delta net, an image encoder or 16 layers | 0.0004 to 0.030 | vLLM's gap was at most 1.5 times it | served |
| GPT-2's released weights | 0.064 | 0.072 | served |
| OLMoE with `norm_topk_prob` | 0.139 | 0.015 | refused |
| Mixtral with GELU | 0.151 | 0.018 | refused |
| Llama with a `sliding_window` of 8, or a `logit_scale` | 0.67, 0.64 | 0.011 | refused |
| Tiny GPT-2 without `scale_attn_weights` | 0.0006 | 0.0005 | missed: it hardly changes those weights' answers |

The lists stay, since 48 tokens don't show what begins at a greater length. The finds about lengths have one rule (`integrations/rotary_lengths.py`).
A trainer rotates all of a sequence otherwise once it is long, which no engine can know at the first token. So the context must end there, and a worker's vLLM gets that limit by default.
SGLang's window for Ministral and Cohere2 is not the trainer's, so there too the context must end at it.
`--hf-overrides` and `--json-model-override-args` changed the model under the version's tag, and are refused (`test_no_engine_may_override_the_versions_configuration`).

**Test.** `test_a_model_that_ignores_a_setting_on_no_list_is_refused`, `test_its_context_ends_where_the_trainers_rotary_frequencies_change` and `test_rotary_frequencies_must_be_the_trainers_at_every_length`.

**Cost.** Two passes over the weights on the CPU, once for each configuration, for at most 300 s. It was not measured on a large model.

**Not taken.** A tiny model of the same configuration needs one more start of vLLM, and a rule for shrinking each architecture, which is a list again.

**Overrides stay refused.** The same setting in the published `config.json` gives the same model, so no model is lost. An engine applies an override after transformers has derived other settings from the file, so one that seems to repeat the file need not.

[The setups that this left out](w45-more-setups-compared.md), and [the review's other rows](w45-the-other-rows.md), have pages of their own.

**A first try** took the dtype of the largest tensor, so a BF16 model with an FP32 head seemed to have no rounding, and was refused. An independent test of the fix found it (`test_the_reference_rounds_as_most_weights_do_beside_a_wider_head`).
