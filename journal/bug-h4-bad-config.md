# H4: one `config.json` stopped every vLLM

**How it showed.** With `intermediate_size` doubled, the worker killed its good server for one that could never load
the version. Found by the review of the worker.

**Cause.** The check approved any version whose configuration had changed.

**Fix.** A new configuration's model is built without memory, in another process, and its names and shapes are
compared with the version's. transformers and vLLM differ on some names, so only a misfit that the loaded version
didn't have counts. A configuration that transformers can build and vLLM can't run still stops the server, as does
a quantized one that doesn't fit.

**Test.** `test_the_check_tries_a_new_configuration`.

**Cost.** A version with a new configuration waits for that process, which imports transformers. The old version
is served meanwhile.

**Trying to break it.** One worker went through a tied model, a grown one and a mixture of experts, and each gave the reference
tokens.
