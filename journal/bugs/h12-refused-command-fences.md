# A refused `publish` command fenced off the trainer (H12, its second half)

`weightrelay publish --new-layout` of a file with no tensors was refused, but only after it had taken the fence. Found by the review of
the publisher. The same happened if the command was to keep the last version's small files, and the stores had lost them.

**Cause.** Before taking the fence, the command made only one of a publish's checks, and none with `--new-layout`.

**Fix.** It always checks the layout by itself, the layout against the head, and that the files to be kept can be had.

**Tests.** `test_a_refused_command_does_not_fence_off_the_trainer` and `test_files_that_the_stores_lost_come_from_memory_or_are_asked_for`.

**Cost.** The command fetches kept files twice. Not measured.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
