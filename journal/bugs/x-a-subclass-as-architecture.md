# The callback names a subclass that vLLM can't start (open)

**Found by** an independent test of the clients.

**How it shows.** The callback publishes a harmless subclass's name in `architectures`, and workers with vLLM stop serving.

**Cause.** It took the name of the model's own class.

**Fix.** It names the class in transformers, unless the configuration has a class of its own, an `auto_map`, or the subclass's name.

**Still open.** A save writes that name too. It then looks like an architecture that an engine has a plugin for, which must not be served as its base.

**Test.** `test_a_trainer_s_subclass_goes_under_the_name_that_engines_know`.

**Cost.** None.
