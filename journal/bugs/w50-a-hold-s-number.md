# A rollback after a failed one had the same number (K35)

An `after_rollback` that was left in a script lifted the second hold. It was among the known issues.

**Cause.** The number was always that of the next version.

**Fix.** The log remembers the last number. Only an unfinished rollback that is run again to the same version keeps it.

**Tests.** `tests/protocol/test_log.py`: `test_only_a_rollback_that_is_run_again_has_the_number_of_the_one_before`.

**Cost.** In that case the hold's number is above its version's.
