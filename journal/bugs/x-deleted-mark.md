# A running store did not write its deleted high-water mark again

Found by a tester of the core.

**How it showed.** A store's folder was emptied while the trainer rested. It copied every piece again, and `wait` returned. After a restart it took itself for new, so with another store lost, `publish` raised. Nothing was lost.

**Cause.** The scrub replaced a rotten `seen`, but took a missing one for that of a store that had yet to save any.

**Fix.** A file that has been saved and is gone is written again.

**Test.** `test_a_high_water_mark_that_is_deleted_is_written_again`.

**Cost.** None. Like rot, the loss goes unseen until the next pass of the scrub or change of the log.

**Trying to break it.** The file came back within about 10 s, also after the whole folder was removed. Until then `wait` still returns.
