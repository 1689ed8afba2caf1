# A worker's wait that began just after a restore might not end (H46, J40)

Found by a review of the journal.

**Cause.** A restore ends the fetches that are under way, and any build. But a worker first waits a moment to assemble the head's manifest itself, and only then fetches it.
If a restore dropped that version in between, the fetch lasted until the oldest kept version passed it. That takes a worker that is paused just then.

**Fix.** That wait too fails on a restore.

**Test.** `tests/worker/test_restored_log.py`. It was not shown on real processes.

**Cost.** None.
