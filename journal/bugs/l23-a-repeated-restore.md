# A repeated `restore` changed a rollback's hold (L23)

It unpinned an unfinished rollback, or brought back a lifted hold. Found by an independent test of the stores. A test of the operator's tools found that `prune --keep 20` then deleted recent versions too.

**Cause.** The second restore took the first one's copy for a new version. Nor did it count the numbers that the first had skipped.

**Fix.** A copy stands for its source. A rollback no longer inherits the label that marks a copy. The gaps are read from the manifests, and the log keeps each one.

**Tests.** `tests/simulation/test_what_must_stay.py`: `test_a_repeated_restore_leaves_a_hold_as_it_was` and `test_skipped_numbers_bring_no_compaction_forward`.

**Cost.** One field of the log's fifth format.
