# A relay's restart undid `forget`

**Found by** an independent test of the operator's tools (D38, P103).

**How it showed.** With one relay down, `forget` succeeded, and the other relay was restarted at once. The worker was `unreachable` again, in 4 of 5 tries.

**Cause.** A relay answered from memory, and saved its registry only every 2 s. A goodbye in its last 2 s could be lost in the same way.

**Fix.** It saves before it answers a `forget`, and at the end of a drain.

**Test.** `test_a_forget_is_on_disk_before_it_is_answered`. The save in a drain has no test of its own.

**Cost.** One small write for each `forget`. A relay whose disk hangs takes 1 s more to stop.
