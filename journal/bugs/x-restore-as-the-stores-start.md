# `restore` gave up on stores that were starting

**How it showed.** In an independent test of the operator's tools, `restore` was run straight after the three servers had been started, as the manual has it. It exited with "too few stores".

**Cause.** It waited for a store that was slow to answer, but asked one that refused the connection only once.

**Fix.** A store that it can't do without is asked again for 20 s.

**Test.** `test_a_restore_waits_for_stores_that_are_starting`.

**Cost.** Its refusal comes 20 s later if those stores stay down. One store that is down and not needed costs half a second for each survey at most.
