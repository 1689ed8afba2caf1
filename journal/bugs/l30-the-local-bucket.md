# `up --bucket local` didn't sync (L30, K6)

After a power cut, the bucket could lack what `publish` had counted. Found by a review of the documents.

**Cause.** SeaweedFS answers a PUT before its volume and its index are on the disk, and its server has no flag to change that.

**Fix.** Its folder gets the flag of `chattr +S`, which new files inherit, so the kernel syncs each write.

**Test.** `test_the_local_bucket_s_writes_are_synchronous_wherever_chattr_can_make_them_so`.

**Cost.** A flush for each of its writes. A file system without the flag, such as tmpfs, stays as it was. There the stores' own synced copies repair the bucket.

**What no fix can change.** `up` runs every node on one machine and in one folder, so no copy that it makes outlasts that disk.
