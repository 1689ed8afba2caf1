# A connection to etcd that was lost silently counted for `wait` (L30, J3)

Found by reading the journal, and shown by the test.

**Cause.** A store said that it could vouch alone as long as its connections had not been closed.

**Fix.** Only connections that answer promptly count.

**Tests.** They were deleted with [the tethers](../lone-store.md).

**Cost.** `wait` also waits while most members take over a second to answer.

**Left.** A loss still takes up to 2 s to show.
