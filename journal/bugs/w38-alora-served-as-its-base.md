# A folder with an aLoRA adapter was served as its bare base (W38)

The worker gave exactly the base's logprobs under the new version. Found by an independent test of the trainers' connectors.

**Cause.** Only the library refused variants. The engine injects PEFT's layers without PEFT's model, whose forward pass turns aLoRA on.

**Fix.** `parse_config`, which the command and every engine use, accepts only listed settings.

**Test.** `test_half_an_adapter_is_never_taken_for_none`.

**Cost.** A folder with any other variant of PEFT's is refused too, also by `hash` and `diff`, even if the transformers engine happened to compute it rightly.
