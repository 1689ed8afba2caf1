# A forked child lost writes to its tensors

**Found by** an independent test of [the fix for forks](x-a-fork-inside-a-pin.md), which caused it.

**How it showed.** A child added 1 to a tensor 399 times as its parent left the pin. The tensor then held 383 to 398.

**Cause.** A thread copied the pages and then swapped them in, at a moment that the child can't know. Writes in between were dropped.

**Fix.** There the kernel makes the copies, by `MADV_POPULATE_WRITE`, which can't race. The child still maps the file then, [until that is deleted](x-a-child-kept-a-deleted-buffer.md).

**Since then** the child [copies at the fork](x-a-child-kept-a-deleted-buffer.md) instead. The other threads of the process that leaves the block must still not write just then.

**Test.** `test_a_forked_child_loses_no_write_to_its_copy_or_to_a_smaller_model`.

**Cost.** A second copy if the buffer is deleted. Not measured.
