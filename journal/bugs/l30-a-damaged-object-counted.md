# A damaged object in the bucket counted as a copy (L30, K5)

`publish` returned on a chain with an object that had arrived damaged, or had been overwritten. With the stores' disks lost, so was the version. Found by a review of the documents, and proved by the test below.

**Cause.** A name in a listing was taken for a whole object.

**Fix.** A store counts an object only once it has read it back intact, and only while listings show the size and ETag that it read. Otherwise it reads it again, and uploads its own copy if need be.
The commit, `keep`, a compaction, repair and `wait` all go by that one count.

Comparing the ETag with an MD5 of our own would need no read, but an encrypted bucket's ETag is no MD5.

**Test.** `test_no_version_is_published_on_an_object_that_is_damaged`.

**Cost.** Each store reads each object once, and a commit waits for two to have read the delta. A store that is new, or has just been upgraded, reads the head's chain before it counts for a commit. There is no cost without a bucket.

`publish` of 300 MB with `up`'s bucket, all on three cores, old and new in turn. The new figures include [that bucket's syncs](l30-the-local-bucket.md).

| | Before | After |
|---|---|---|
| The keyframe | 3.58, 3.32, 3.82 s | 4.20, 3.87, 4.11 s |
| The median of five deltas of 3% | 0.88, 0.85, 0.72 s | 1.04, 1.13, 1.09 s |

**Trying to break it.** At first a store forgot at each restart what it had read. An independent test restarted one while another was down, and a delta's `publish` took 147 s where 1.4 would do.
The store now saves those stamps (`test_a_delta_does_not_wait_for_restarted_stores_to_read_the_keyframe_again`).

**What no fix can tell.** An object that rots inside the server after its last read looks whole to every request but another read, and can rot just after that one too.

Nor can the first commit after an upgrade do without reading the chain. 0.2.0 counted objects that it had never read, so one of them may be damaged, and its listing is then that of a sound one.
A commit that didn't wait would return in both cases, and break D45 in one. The trainer is stopped for that upgrade anyway, so its steps end with `weightrelay wait`, which waits for the reading.
