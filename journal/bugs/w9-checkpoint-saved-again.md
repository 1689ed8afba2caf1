# A checkpoint that was being saved again was published as a mixture (W9)

`weightrelay publish` committed half of one checkpoint and half of the next, and exited with 0. Found by the review of the publisher.

**Cause.** A file was refused only if it was short at the moment of a read. And a folder was taken to be complete if it had an index,
though a save over an older one leaves the old index there until the end.

**Fix.** After each read of a chunk, the file's size and time must be what they were at its opening. That covers `diff`, `patch` and
`hash` too. And `publish` refuses a folder in which some shards are newer than the index and some are not.

Times can't show a writer that paused before we opened its file, but the kernel knows of it: it gives no read lease on a file that anyone has open
or mapped for writing. So `publish` asks for one on each shard, on each small file, and on any temporary file that may be about to replace a shard.
A writer that comes during a lease has its holder sent SIGIO, which would end the trainer, so the holder is a thread that blocks that signal and then ends.
Only a file's owner gets a lease, and NFS refuses one for other reasons too. There the writer is looked for in `/proc`, which shows only the open files
of this user's processes. NFS was tested only by imitating its refusal.

**Impossible.** A writer that has died, is between two files or is on another host leaves only bytes and times. If it overwrites in place, or
writes no index, then a finished save of that very mixture would have left the same.

**Test.** `test_a_checkpoint_that_is_being_saved_again_is_not_published`, and `tests/storage/test_tensorfile.py`.

**Cost.** One `fstat` for each chunk, not measured. A copied or downloaded folder can have such times too, and then needs `--copied`.
A finished file that its writer keeps open is refused until it is closed, and so is a worker's own buffer: publish a copy.

**Trying to break it.** A fresh sharded save, and a plain copy of it, publish with no option.
