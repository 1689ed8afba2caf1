# A cancelled `submit` could still commit

Found by a tester of the core, by reading. `cancel()` on the future said True, as it does under `asyncio.wait_for`, whether or not the commit
had been sent. The trainer could not learn which.

**Cause.** It was the event loop's own future, which never counts as running.

**Fix.** `submit` returns a future that is running, so `cancel()` says False and the outcome arrives.

**Test.** `test_a_version_that_is_on_its_way_is_never_said_to_be_cancelled`.

**Cost.** A submitted version can't be called back. No document said that it could.

**Trying to break it.** It held under `asyncio.wait_for` with stuck stores, a callback that raises, fencing and `close`.
