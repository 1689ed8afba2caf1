# L7: `publish` returned before the bucket had its mark

**How it showed.** The bucket stopped taking uploads just before a commit. `publish` returned, the stores' disks were lost, etcd went back, and
the number was used again. Found by the review of durability.

**Cause.** Only a loop in the background wrote the mark.

**Fix.** A store confirms a commit ([L1](bug-l1-lost-commit.md)) only once the bucket has its mark. Reads for workers still need no bucket.

**Test.** `test_publish_does_not_return_until_the_bucket_has_its_mark`.

**Cost.** A listing, a GET and a PUT between the commit and both the return of `publish` and the swap. It was not measured. If the bucket fails just
then, `publish` raises `Uncertain`. If all stores restart while it is out, no worker can start until it is back.
