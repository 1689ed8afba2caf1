# L3: one failed read deleted the last copy

**How it showed.** One machine was lost, and the other store that held a version gave EIO for a few seconds. Its scrub deleted the
piece, and the version could never be exported again. Found by the review of durability.

**Cause.** `DiskBlobStore.blocks` took EIO, like a wrong checksum, for rot, and unlinked the file.

**Fix.** A store never deletes a file because of a read. It renames it to `damaged-NAME`, so it stops counting, also after a restart.
Whoever wants the item next reads that file again, as do the scrub and the inventory for `restore`, and an intact one gets its name
back. It goes only when a good copy has come, or with its version. While it can't be read the store says `Unavailable` and not `Missing`,
since on that word from every store the trainer would replace the chain. Other errors of the disk, such as ESTALE, are now treated like
EIO: they used to end the scrub's pass at that file. A relay is a cache, and still deletes.

**What the fix broke.** A tester found that the files set aside took the room that their own repair was told it needed, so a rotten older
keyframe was never copied again on a disk of 2.8 keyframes. A file that replaces one is now fetched without asking for room, and a newer
keyframe's damaged files count as room for it (`test_a_full_store_repairs_an_older_keyframe_that_has_rotted`).

A reviewer saw that a store with no room for the older chain would say for ever that it was checking its damage, so `wait` failed. It now
stops once the rest is repaired (`test_a_store_with_no_room_for_the_older_chain_says_when_its_rot_is_repaired`).

**Tests.** `test_the_last_copy_outlasts_a_passing_fault_of_the_disk` and `test_a_file_that_cannot_be_read_is_not_said_to_be_missing`.

**Cost.** A damaged file keeps its room until it is replaced, and there is a new kind of name in an attempt's folder. A store with a file
that it can neither read nor replace gives `restore` no inventory until the file, which the error names, is deleted. Each write looks
for one more name. None of this was measured.

**Trying to break it.** Every read failed on all three stores, which were then killed, and every version exported exactly
afterwards. Files that were set aside took the room for their own repair, which is now fixed.
