# A cluster that moved to a bucket deleted another's versions

An earlier cluster of its name had left them there. Found by an independent test of the operator's tools.

**Cause.** The other's marks were lower, and so passed for this log's past.

**Fix.** Before it first uses a bucket, a store compares the mark's head with etcd's history. If that has no such number, some mark must bear a trusted signature.

**Tests.** `tests/store/test_foreign_bucket.py`.

**Cost.** A cluster that returns to its old bucket after both a restore and a rotation needs another prefix.

**Left.** Two clusters with the same keys, or none, can't be told apart where the history has no answer.

**Trying to break it.** An independent test ran `restore` after the refusal, whose mark hid the other cluster's. A store that has refused the bucket now refuses that too.
