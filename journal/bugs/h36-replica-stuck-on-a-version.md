# H36: a replica stayed stuck on a version that one host had no room for

**Found by** an independent test of the workers.

**How it showed.** Version 3 did not fit a later host. The replica never served the rollback or the three versions after it.

**Cause.** The first host keeps to a staged version until a host declines it, and a host declined only what it had never seen as the head.

**Fix.** A host also declines a target whose build has failed, for any reason, once it has read a later head. Until then it tries again.

**Test.** `test_a_version_that_one_host_cannot_build_does_not_keep_the_replica_from_the_next`.

**Cost.** After a passing failure the replica may skip a version that it could have built.
