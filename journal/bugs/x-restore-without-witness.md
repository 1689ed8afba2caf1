# Three more ways in which a restore lost versions

Found by a tester of the operator's tools. Each is a way round [L4](l4-empty-witness.md) or [L9](l9-restore-deletes-older-chain.md).

**An uncommitted keyframe.** With a bucket, and the stores' disks lost, `restore` committed a keyframe whose `publish` had failed, which released every
published version. Only a store's memory counted as proof that it was unpublished. Now the bucket's mark does too.
Test: `test_a_keyframe_that_the_mark_lacks_does_not_replace_the_published_versions`.

**A lost store that is no longer listed.** With two stores listed, one was a witness, though it might have lagged behind two that were lost. Numbers
were then used twice. Now two machines must remember, however many are listed. **Cost:** a cluster that only ever had two stores needs
`--accept-loss` if it loses its log and one disk. Test: `test_a_lost_store_that_is_no_longer_listed_…`.

**Skipped numbers counted as versions.** After `--accept-loss` had skipped a million, the next compaction took the older versions to be a million old,
and released them. Now the log has the restored version's number, and releases no keyframe until `keyframe_every` versions have followed that.
**Cost:** one more field in the log, and until then up to one more keyframe and its deltas on disk. Test: `test_numbers_that_a_restore_has_skipped_…`.

**Trying to break it.** A second tester reran the three scripts, read the change, and found no way round it.
