# Four gaps with a bucket (L15)

Found by reading, in the reviews of durability and of weakened promises. A test in `tests/deploy/test_bucket.py` proved each.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A store that froze before a DELETE could remove what `restore` had chosen. | `restore` built on any whole attempt, garbage too. | A store marks the bucket before it deletes, and `restore` builds on nothing that is garbage by the last state seen. | `test_a_restore_builds_on_nothing_that_a_store_may_be_about_to_delete` |
| With an earlier restore's marks gone, its epoch was used again. | Only marks told of epochs. | A restore's epoch is its new fence, which is in every later version's name. | `test_a_restore_follows_an_earlier_one_whose_marks_are_gone` |
| A false epoch, once taken, made every later restore decline. | The limit on a leap counts from a signed manifest, which had no epoch. | The same. | `test_a_false_epoch_that_one_restore_has_taken_does_not_block_the_next` |
| No two machines had to hold a published version. | Stores vouched for the bucket alone, which may be one machine. | A store vouches once the chain is both in the bucket and on its disk. | `test_a_version_is_not_published_on_the_buckets_word_alone` |

**Cost.** Epochs are no longer consecutive. With a bucket, a commit also waits for two stores' folders to be synced. After the loss of every
disk it waits for two caches to fill, and a cache with no room for the chain no longer counts. Not measured.

**Trying to break it.** The loss of every disk works. `restore` still trusted an empty bucket, which is now fixed.
