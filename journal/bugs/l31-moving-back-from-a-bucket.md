# The steps for moving back from a bucket could leave versions behind (L31)

A lead of an independent test of the stores.

**Cause.** The page said to wait only for the head.

**Fix.** It says to run `weightrelay wait`, which asks for the recent and the kept versions on two machines' disks.

**Tests.** `test_a_cluster_moves_back_from_a_bucket_that_alone_had_its_versions` follows the steps from three empty disks, then loses the bucket and a store, and exports a keep and the recent versions.

**Cost.** None.
