# Some ordinary ways to change the logits pass the trial (open)

**Found by** an independent test of the clients.

**How it shows.** Eleven such models were published, and served as another policy. Among them are code that uses `self.device` or `lm_head.weight`, a patch under `functools.wraps` or under `Trainer`'s BF16, and hooks on a PEFT model.

**Cause.** `likeness.py` publishes whatever its trial overlooks or can't call.

**Fix, of three.** The stand-ins have a parameter, so `self.device` works. Code is known as the trainer's by its globals, which `wraps` doesn't copy, and is looked for under a library's wrappers too.

**Still open, and not tried.** Code that uses `lm_head.weight`, hooks on inner layers or `with_kwargs`, hooks and patches on a PEFT model, and a replaced activation.

**Test.** `test_other_code_is_refused_only_if_it_changes_the_logits`, of which three cases are expected to fail.

**Cost.** More models get a trial at their first publish. Not measured.
