# F14: tests that no seed repeated, and expected failures that could not fail

Found by a review of the tests.

**Fix.** Hypothesis draws the same examples in each run, but for `make fuzz`. The fault campaign's twins, streams and minimum versions come from its seed, and not from the clock. So do the audit's prompts, which choose the route.
Weights and payloads that came from the system's randomness have seeds. Names, nonces and the campaign's stamp, which only have to be unique, stay random.

The expected failures of a long cut and of T8 are strict, and each raises an error of its own, so that wrong bits can't pass for them. Those of pacing name their error.

**Still open.** Eight scripts in `tests/known/test_open_bugs.py`, and H24's test, show their bugs only in some runs, so they are not strict.
