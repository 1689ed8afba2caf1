# Some PEFT models were published under PEFT's own names

**How it showed.** A mixed LoRA model kept `base_model.model.` in every name, and LLaMA-Adapter went out with its own tensors, with no error. No engine
knows such names. Found by a tester of the engines.

**Cause.** Only a `PeftModel` was unwrapped, and only adapters that are PEFT's usual kind of layer were refused.

**Fix.** A mixed model and a bare `LoraModel` are unwrapped too, and an active adapter of any kind but LoRA is refused.

**Tests.** `test_lora_has_the_plain_names_whichever_way_peft_has_wrapped_it` and the one after it.

**Cost.** A run that has published such names must say `new_layout` once.

**Trying to break it.** Of a tester's 19 ways to wrap a model, 17 were right or refused. `get_peft_model` applied twice and a bare `AdaptionPromptModel` still went out
under PEFT's names. The first is now unwrapped all the way, and the second is refused. Both are in the same two tests.

LoRA applied two or three times gave the live model's logits. But LoRA around a prompt-tuned model hid the prompt's settings, and published two stray tensors.
That is now refused: `test_a_learned_prompt_is_refused_though_lora_is_around_it`.

**Shared blocks are not a bug.** A tester saw that LoRA on Zamba2's shared blocks is published otherwise than `merge_and_unload` gives it. Loaded by transformers, ours had the
live model's logits to 4e-6, and PEFT's were off by 2 to 3, since it adds every layer's update to the one weight (`test_layers_that_share_a_weight_each_get_their_own_lora`).
vLLM has one copy of the block. With LoRA on `q_proj` or `down_proj` its load failed, in words that don't say why, and nothing was served. SGLang was not tried.
