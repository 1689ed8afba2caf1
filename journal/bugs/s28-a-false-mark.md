# One false mark in the bucket stopped the whole cluster (S28, K51)

The stores refused the log, so every worker went stale. Found by a review of the documents.

**Cause.** An unsigned or damaged mark may be the only trace of a lost commit, so every mark was heeded always.

**Fix.** It can be the only trace only for a store that has started since, perhaps on an old disk. So a store that has once found the log in step with the bucket goes on reading it for workers, unless the mark is signed.
Publishing still stops, as it does for any fault of the bucket, and `status` names the mark.

**Test.** `test_one_restore_overcomes_a_mark_that_no_store_made` starts an empty worker under a false mark.

**Cost.** A store that ran on cut off from the others may keep workers on its own older head, if etcd and both other stores went back, and the newer marks are all damaged. No number is used twice.

**Left.** A store that restarts under a false mark refuses, since it [can't tell that from a true one](x-unsigned-marks-restore.md). The weights in the bucket are not encrypted.
