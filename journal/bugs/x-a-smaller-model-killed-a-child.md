# A smaller model killed a forked child

**Found by** an independent test of [the fix for a child's hold on a deleted buffer](x-a-child-kept-a-deleted-buffer.md), which caused it.

**How it showed.** A child kept both `tensors` and `torch_tensors`, and died of SIGBUS once a smaller model came, in 2 of 2 tries.

**Cause.** Its torch copies are private pages of a file's mapping, which go if the file shrinks. That fix had left them only the lock of the other mapping, which goes once all of `tensors` is copied.

**Fix.** The torch mapping has its own lock again. The scripts of both bugs then behaved.

**Since then** a child's copies [are not in that mapping](x-a-child-kept-a-deleted-buffer.md), and the lock is gone.

**Test.** `test_no_write_is_lost_as_a_child_lets_go_of_a_deleted_file`.

**Cost.** One `flock` for each pin that uses `torch_tensors`.
