# A store whose files were deleted while it ran stayed full

Found by a tester.

**How it showed.** After `rm -r attempts`, a store held 11 MB, said that it was full with 50, and repaired itself only after a restart.

**Cause.** It measured its files at its start, and then counted only its own writes and deletions.

**Fix.** A repair that lacks room measures them again. A relay does not: it passes pieces on without room, and measures at its next start.

**Test.** `test_a_store_does_not_stay_full_of_files_that_somebody_has_deleted`.

**Cost.** A store that stays full spends up to 2% of a thread on that.

**Trying to break it.** If the repair did fit, the false count stayed: compaction never found room, and in the end every publish raised `NoSpace`.
Now a put, a compaction and a question about room measure again too, when they find none (`test_no_version_is_refused_or_released_over_files_that_somebody_has_deleted`).
Such a put waits for that (not measured). Files that are written or renamed meanwhile are added to the count, so it can't end too low
(`test_a_recount_misses_no_file_that_is_renamed_meanwhile`).
