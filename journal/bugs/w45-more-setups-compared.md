# W45: many setups were never compared with transformers

**How it showed.** [The first fix](w45-engines-compute-otherwise.md) left out a vLLM that you start, pipelines, adapters (K17), quantized weights (K25, J11) and over 8 GiB of experts. By reading, it also remembered a reference that had timed out as a pass.

**Fix.** The comparison is now a step of its own in every load (`Comparisons` in `integrations/reference.py`).

| Gap | Now | Test |
|---|---|---|
| A timeout or a crash counted for good | It is made again after the worker's next start. Meanwhile the worker serves, with a warning. | `test_a_comparison_that_timed_out_is_made_again_after_a_restart` |
| A vLLM that you start | Its API server runs the reference, since the worker may lack transformers. | `test_so_is_it_on_a_server_that_the_user_has_started` |
| Experts | They are stacked for one layer at a time. | `test_it_is_the_whole_models` |
| Blocks of FP8 | They are dequantized for one layer at a time. The narrow pass rounds activations to FP8, so that this counts as rounding. | `test_fp8_is_that_of_the_dequantized_weights` |
| compressed-tensors, with one scheme of integers or FP8 | That package dequantizes them. Inputs with a fixed scale, or of under 8 bits, are left out, since the narrow pass doesn't round as much. vLLM's W8A8 and W4A16 agreed with it. | `test_compressed_tensors_are_those_of_the_rounded_weights` |
| GPTQ and AWQ | They are unpacked for one layer at a time. A real vLLM was off by 0.033 and 0.035 on tiny models of 4 bits, where rounding explained 0.025 and 0.045. | `test_packed_integers_are_those_of_the_rounded_weights` |
| A pipeline | Each host computes its own layers, and passes on the hidden states. | `test_a_pipeline_is_compared_with_transformers` |
| An adapter on vLLM | A made-up one is compared, since a trainer's first has a B of zero. If it fails, adapters are added to the base. | `test_factors_that_vllm_computes_otherwise_are_found_with_no_list` |

On tiny models of 34 architectures, the new reference gave the very logprobs of the old one, which loaded the whole model.

**Cost.** One more load for each setup, and two with an adapter. transformers no longer runs while the servers start, so a host's first start is longer by its time: some seconds for a tiny model, and at most 300.

**Long contexts under LongRoPE** had been refused. After a prompt that is itself beyond the original length, the trainer's frequencies are certain, so vLLM now serves those (`test_a_long_context_under_longrope_serves_the_prompts_that_are_long`).
For a shorter prompt no answer is right: two rollouts with the same first token, of which one ends within that length and one beyond it, need different logprobs for that token. SGLang picks its frequencies for a whole batch, and keeps the short context.

**Still open.** Other kinds of quantization, a quantized cache, LoRA on experts, images, anything past 48 tokens, and a model that transformers lacks.
