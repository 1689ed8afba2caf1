# A bad sector in `seen` kept a store or worker from starting

Found by an independent test of the core.

**Cause.** Wrong bytes were expected there, but not a failed read.

**Fix.** Both count as a lost mark.

**Tests.** `tests/storage/test_mending.py`: `test_a_mark_that_can_t_be_read_is_taken_for_lost`.

**Cost.** None.
