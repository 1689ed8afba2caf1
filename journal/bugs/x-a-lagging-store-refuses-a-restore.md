# A store that was behind refuses the log restored from its own branch

[The chain of hashes](../hash-chain.md) has since fixed this, and the test passes.

**Found by** an independent test of [the check for forks](x-published-on-an-old-copy.md), which causes it.

**How it showed.** A store missed version 4. All servers ran on an old copy, the stores were put right while etcd stayed on the copy, and `restore --accept-loss` brought back version 4. That store stayed out, in 2 of 2 tries. Nothing was lost.

**Cause.** A restore names only its own head, and not that head's ancestors. So the store asks etcd's history, which is the other branch's.

**Not fixed,** and no fix was tried. The store could follow the restored head's manifests back to its own. We kept the check, since the bug that it fixes loses versions.

**Test.** `test_a_store_that_was_behind_follows_a_restore_from_its_own_branch`, an expected failure.
