# `if_changed` ended a resume's repeats

After a resume, `submit(if_changed=True)` raised `Uncertain` on a sound cluster. The next call returned with no repeats, and a worker served the abandoned run. Found by an independent test of the core.

**Cause.** A repeat has unchanged weights, so the option left it out.

**Fix.** The option counts neither for repeats, nor for a call that owes some or begins a run.

**Test.** `test_if_changed_leaves_out_no_repeat`. **Cost.** None.
