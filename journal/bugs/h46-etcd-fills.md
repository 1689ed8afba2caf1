# An etcd without auto-compaction filled up (H46, K73)

It then took no more commits. Found by a review of the documents.

**Cause.** Each change of the log leaves a revision, and we never compacted, for the sake of whoever shares the etcd.

**Fix.** After every 256 changes a store reads each member's metrics. If over half of the quota is in use, it compacts all but the last 1,000 revisions.

**Test.** `test_an_etcd_that_never_compacts_itself_is_compacted_once_it_is_half_full`.

**Cost.** Others who share an etcd that is over half full keep only that much history.
