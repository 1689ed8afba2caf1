# H4: one `config.json` stopped every vLLM

**How it showed.** With `intermediate_size` doubled, the worker killed its good server for one that could never load
the version. Found by the review of the worker.

**Cause.** The check approved any version whose configuration had changed.

**Fix.** A new configuration's model is built without memory, in another process, and its names and shapes are
compared with the version's. transformers and vLLM differ on some names, so only a misfit that the loaded version
didn't have counts.

That left a configuration that transformers can build and vLLM can't. So for any files that would restart the server, a process takes
vLLM's own first steps (`vllm/trial.py`): it makes the settings from the real arguments, reads the tokenizer, and builds vLLM's model without memory.
A step that also fails for the loaded version doesn't count. What shows only with a device's memory or a real step, such as a context too long for the
cache, or a quantized tensor that doesn't fit, can't be seen beside the running server.

**Tests.** `test_the_check_tries_a_new_configuration` and `test_the_check_refuses_settings_that_only_vllm_fails_on`.

**Cost.** A version with a new configuration waits for that process, which imports transformers. One with any new
file waits for the trial, which imports vLLM, and twice if it fails. The old version is served meanwhile, but readers wait. The trial has not been run on a GPU.

**Trying to break it.** One worker went through a tied model, a grown one and a mixture of experts, and each gave the reference
tokens.

A tester of the engines gave the trial 35 configurations. It passed 29 and wrongly failed 2: it refused a sound Apertus or Bloom after a model of another kind. They read a tensor as they are built, and one
without memory has no values. Now the error of an operation on such a tensor doesn't count (`test_a_model_that_reads_a_tensor_as_it_is_built_is_not_refused`).
So for these models the trial covers the settings, the tokenizer, and the build only up to that read.
