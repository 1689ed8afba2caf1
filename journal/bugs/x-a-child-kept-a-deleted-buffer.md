# A forked child kept a deleted buffer's memory

**Found by** an independent test of [the fix for a child's writes](x-a-child-s-writes-were-lost.md), which caused it.

**How it showed.** A child kept one torch tensor of 400 bytes. A worker with room for two buffers then built no version until that child had ended.

**Cause.** The child's copies lay in a mapping of the file, which the worker had unlinked while it was reserved.

**Fix.** Once the file is deleted, the child moves those copies out of that mapping.

**Still open.** A write that comes during that move is lost. Left to try: the worker keeps a descriptor, and punches the file out once the reservation ends. That would not outlast its restart.

**Test.** `test_a_child_s_copy_lets_go_of_a_deleted_file`.

**Cost.** That second copy. Not measured.
