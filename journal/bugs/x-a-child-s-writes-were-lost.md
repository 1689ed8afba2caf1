# A forked child lost writes to its tensors

**Found by** an independent test of [the fix for forks](x-a-fork-inside-a-pin.md), which caused it.

**How it showed.** A child added 1 to a tensor 399 times as its parent left the pin. The tensor then held 383 to 398.

**Cause.** A thread copied the pages and then swapped them in, at a moment that the child can't know. Writes in between were dropped.

**Fix.** There the kernel makes the copies, by `MADV_POPULATE_WRITE`, which can't race. Those would go if the file shrank, so the mapping holds the lock under which a worker only punches holes.

**What is left.** Linux before 5.14 copies as before. So does the process that leaves the block, whose other threads must not write just then.

**Test.** `test_a_forked_child_loses_no_write_to_its_copy_or_to_a_smaller_model`.

**Cost.** While such a child lives, a worker that changes its layout waits for it as for a paused reader, and can't reuse that buffer's memory. Not measured.
