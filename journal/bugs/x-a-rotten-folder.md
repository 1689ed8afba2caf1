# One rotten folder was never repaired, and ended the store

Listing it gave EBADMSG. The copy went on counting, the scrub stopped there, and the store couldn't start again. Found by an independent test of the operator's tools.

**Cause.** Only a missing folder was expected.

**Fix.** It counts as empty and as rot, and the attempt's files go under `spare/`. They are merged back if the folder can be listed again. It is not renamed, as a file system may need the rotten block for that.

**Tests.** `tests/storage/test_mending.py`: `test_a_folder_that_can_t_be_listed_is_done_without_until_it_can`.

**Cost.** A new folder on a node's disk. The rotten one keeps its room until the file system is checked.

**Left.** Rot in `attempts/` itself still needs an empty disk.
