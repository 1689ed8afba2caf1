# The callback named a subclass that vLLM can't start

**Found by** an independent test of the clients.

**How it shows.** The callback publishes a harmless subclass's name in `architectures`, and workers with vLLM stop serving.

**Cause.** It took the name of the model's own class.

**Fix.** It names the class in transformers, or in a hub's remote code, unless the configuration has a `model_type` of its own.

The first fix kept the subclass's name if the configuration had it or an `auto_map`, for engines with a plugin. But one `save_pretrained` writes that name, so plain use brought the bug back. A trainer with a plugin now gives `files=`.

**Test.** `test_a_trainer_s_subclass_goes_under_the_name_that_engines_know`.

**Cost.** None.
