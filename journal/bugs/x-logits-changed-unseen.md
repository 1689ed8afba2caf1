# Some ordinary ways to change the logits pass the trial (open)

**Found by** an independent test of the clients.

**How it shows.** Eleven such models were published, and served as another policy. Among them are code that uses `self.device` or `lm_head.weight`, a patch under `functools.wraps` or under `Trainer`'s BF16, and hooks on a PEFT model.

**Cause.** `likeness.py` publishes whatever its trial overlooks or can't call.

**Not fixed.** Nothing has been tried, and there is no test yet.
