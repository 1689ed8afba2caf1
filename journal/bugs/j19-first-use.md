# J19: `doctor` checked the wrong disk, and `status` cut off a remedy

**How it showed.** An independent first use met both.

**Cause.** `doctor` didn't know `run`'s default root. `status` cut each reason at 100 characters.

**Fix.** Both commands find the root in one place, and reasons are shown whole. `init` still can't check an engine's options, since the engine need not be installed there. `doctor worker` does, and [`wait` now stops](w42-all-is-well.md) at the first worker that refuses one.

**Tests.** `test_the_doctor_checks_the_disk_that_run_would_use` and `test_a_reason_keeps_the_remedy_at_its_end`.

**Cost.** None.
