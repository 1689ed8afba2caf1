# L2: a machine that came back empty lost a published version

**How it showed.** One machine had lagged, one was rebooting, and the third came back with an empty disk. Its member of etcd voted, its
store vouched, and a second version 2 replaced the first. Found by the review of durability.

**Cause.** Both went on under identities whose memory they had lost.

**Fix.** A store with no mark is unready, and answers no question about the head, until it has read a log that follows from the marks of
all the other stores, and from any bucket's. It saves no mark until then, so a restart doesn't get round that. Stores give their marks
whether or not they have caught up, so empty ones don't wait for each other. In `deploy/`, `etcd-guard` holds back a member with no
data until it finds a permit on that same disk. A flag or a setting would have outlived the disk.

At first a bucket's mark did in place of the other stores', here and in `restore`. A tester then lost the bucket's server with the same machine, and a store that had
lagged was believed again. Nor is it enough that the bucket has *some* mark, as that store writes one. So a bucket now stands in for disks that are gone, and
never for a store that is silent (`test_an_empty_bucket_is_no_witness`).

**Tests.** `test_an_empty_store_is_no_witness_until_it_has_heard_from_all_the_others`, `test_two_empty_stores_do_not_wait_for_each_other`,
`test_a_member_that_has_lost_its_disk_waits_until_it_is_added_again`, and the test of the pods.

The simulation's new tier `amnesia` loses a commit beside frozen, lagging, empty and old stores. It catches four planted bugs within a
few seeds: this one, [L1](l1-lost-commit.md), and both halves of [W3](w3-step-back.md).

**Cost.** A first start needs every store, and so does a store whose disk is empty or whose `seen` has rotted. Beside one
that is lost for good, start an empty one in its place. Each empty start of etcd takes one more command.

**Trying to break it.** Each machine in turn was frozen, wiped and replaced, with and without a bucket, and publishing carried on.
A first start, and two and three empty stores, work. The bug survived beside an empty bucket, which is now fixed.
