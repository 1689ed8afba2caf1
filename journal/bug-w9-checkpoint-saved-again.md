# A checkpoint that was being saved again was published as a mixture (W9)

`weightrelay publish` committed half of one checkpoint and half of the next, and exited with 0. Found by the review of the publisher.

**Cause.** A file was refused only if it was short at the moment of a read. And a folder was taken to be complete if it had an index,
though a save over an older one leaves the old index there until the end.

**Fix.** After each read of a chunk, the file's size and time must be what they were at its opening. That covers `diff`, `patch` and
`hash` too. And `publish` refuses a folder in which some shards are newer than the index and some are not.

Times can't show a writer that paused half way through a file before we opened it, nor half of a save that has no index.
Nothing in such files tells them from a finished checkpoint.

**Test.** `test_a_checkpoint_that_is_being_saved_again_is_not_published`.

**Cost.** One `fstat` for each chunk, not measured. A copied or downloaded folder can have such times too, and then needs `--copied`.

**Trying to break it.** A fresh sharded save, and a plain copy of it, publish with no option.
