# Stores followed a log that was restored from an old copy of their data, and deleted its later versions

**How it showed.** In an independent test of [the fix for a wrong root](x-real-log-erased.md), the stores' data had been copied at version 2, and 3 to 5 were published. After a power cut they started on the copy, and the log was restored while the region was off.
Each was then restarted on its real disk, and deleted 3 to 5, though `keep` held 4.

**Cause.** The same origin shows a common ancestor. It doesn't show that the restore went on from this store's head.

**Fix.** The log records, for each of its last 8 restores, the highest number of which any store had told it. A store whose head is above that of a restore that it missed refuses the log, and `restore` takes the two for different logs.

The gap would have needed no new field, but a restore that skips nothing has none. And a gap also holds a version that `--accept-loss` gave up knowingly, or a commit that only a silent store saw, after which a store must carry on. In both cases the stores that were asked had at least its upload.

**Test.** `test_stores_keep_the_versions_of_which_a_restore_from_a_backup_knew_nothing`.

An independent test then upgraded stores whose build had saved their marks without that record, and each refused a restore that it had taken part in. For such a mark only restores of a later epoch count (`test_a_mark_that_an_older_node_saved_has_missed_only_the_later_restores`).

**Cost.** About 20 bytes of the log's state for each restore. A disk that returns after its later versions were given up must be emptied.

**What the store can't tell.** If the copy was made during the upload of the very last version, that looks like a commit that was never confirmed, and the store follows the restore.
