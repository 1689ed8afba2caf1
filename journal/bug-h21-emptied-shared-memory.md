# H21: a worker whose shared memory was emptied refused every pin

Found by a tester.

**How it showed.** Once a cleaner had deleted its folder's files, a worker said `serving`, and its rollouts stayed exact. But `attach` was refused until it was restarted.

**Cause.** The readers' socket and the buffers' files were made once. Linux can't give a deleted file a name again.

**Fix.** Twice a second a worker looks for its folder, its socket and the active buffer's files. It makes the first two again, and checks the folder's owner as at its start.
A buffer without its files counts as damaged, so the worker says `stale` and copies the version into the other buffer, which it first replaces if that has lost files too.
Unlike rot, this revokes no pin on the active buffer. An engine that maps the buffer drains and loads again, or it would keep the next version from being built.

**Tests.** `tests/cluster/test_deleted_buffers.py`. The first test takes the place of the one that was expected to fail: it waits for the repair, but publishes nothing to bring it about.

**Cost.** New rollouts are refused during the repair, also on a worker that nobody attaches to. That takes as long as making a buffer and filling it, and up to `drain_s` more if the standby one is pinned.
If memory has room for only two buffers, a paused reader that still maps the deleted one holds the repair up, and the worker's reason says so.
