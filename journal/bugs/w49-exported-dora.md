# `from_pretrained` on an export with DoRA gave another policy (W49)

Logprobs were off by 0.05 to 0.29, as they are on PEFT's own save. Found by an independent test of the trainers' connectors.

**Cause.** PEFT saves DoRA's magnitudes without `.weight`. transformers doesn't put that back, and so keeps their starting values.

**Fix.** An export's and a pin's folder have the name with `.weight`, which both libraries load. Reading a folder takes it off again, so the hash stays.

transformers also renames Laguna's `mlp.shared_expert.` by a pattern that matches the adapter's `mlp.shared_experts` too, and then drops those factors. So a folder has them under the base's name, in the same way. Of 128 tiny architectures with LoRA on every linear layer, no other lost any.

**Test.** `test_transformers_loads_dora_s_magnitudes_from_a_folder`, `test_transformers_loads_lora_on_laguna_from_a_folder`.

**Cost.** A program that reads those tensors from a folder by name sees the longer one.
