# H4: LoRA on a tied head took vLLM out of service

**How it showed.** With `modules_to_save=["lm_head"]`, vLLM served step 0 and refused every later one.
Found by the review of the publisher.

**Cause.** The head was published as a tensor of its own, and the callback's `config.json` still tied it.

**Fix.** The callback unties the configuration when the head has its own weight or an adapter, as PEFT's
own merge does.

**Test.** `test_the_configuration_ties_a_head_only_if_it_is_left_out`.

**Cost.** None.

**Trying to break it.** The callback's files build for 226 architectures. The flag for a tied head changed on two, which was not
followed up.
