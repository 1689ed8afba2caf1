# SGLang's penalties counted each token a step late

**Found by** reading its source for [its other options](x-sglang-s-options.md). The tests' servers had all been started with `--disable-overlap-schedule`, which hid it.

**How it showed.** On a server with the default schedule, a resumed reply with a `frequency_penalty` differed from an unbroken one.

**Cause.** SGLang prepares a step before it has read the last one's tokens. So it counted the token before the newest, and at first the prompt's last.

**Fix.** A step in which a request has a penalty waits for the last one's tokens (`sglang/overlap.py`). In 20 staggered rollouts with mixed penalties, every greedy token was then the formula's.

**Test.** `test_a_penalty_counts_the_newest_token_though_steps_overlap`.

**Cost.** Such a step is not prepared while the one before runs. That shows only on a GPU, and was not measured.

**Not taken.** Counting the token on the device would keep the overlap. But the scheduler filters the same tensors on another stream, and no test here could show that to be safe.
