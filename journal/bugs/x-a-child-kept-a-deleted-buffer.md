# A forked child kept a deleted buffer's memory

**Found by** an independent test of [the fix for a child's writes](x-a-child-s-writes-were-lost.md), which caused it.

**How it showed.** A child kept one torch tensor of 400 bytes. A worker with room for two buffers then built no version until that child had ended.

**Cause.** The child's copies lay in a mapping of the file, which the worker had unlinked while it was reserved.

**The first fix** had the child move those copies out of that mapping once the file was deleted. A write that came during that move was lost.

**Why no later move is safe.** Linux can't swap a file's private pages for anonymous ones in one step, and nothing stops a child's other threads meanwhile.

| Option | Verdict |
|---|---|
| Copy every pin's tensors | `attach` must stay zero-copy. |
| The child never copies, and keeps the buffer | That is the bug above. |
| The child keeps the mapping, and the worker punches the file's pages out | It costs the child nothing. But a worker that restarts, or whose files a cleaner has deleted, can't punch, and then has no room. |
| The parent copies before the fork, once for all children | A thread of the parent could lose a write, and the parent would stop being zero-copy. |
| **The child copies before it can write** | Chosen. It needs no help from the kernel, so it also holds before Linux 5.14. |

**Fix.** A child has one thread at the fork, and copies the torch tensors that it inherits then. One that it asks for later is copied before it is handed out.
The read-only arrays can't lose a write, so they are still copied only if they outlast the block. A child with no room never copies a writable tensor, and keeps the buffer until it drops it.
The copying by the kernel, the second copy, and the lock that [kept the file from shrinking](x-a-smaller-model-killed-a-child.md) are gone.

**Test.** `test_no_write_is_lost_as_a_child_lets_go_of_a_deleted_file`, in which the child writes in the middle of every background copy.

**Cost.** Each child has its own copy of the torch tensors that it inherits or asks for, even if it ends before the block. With 500 MB on shared cores, a child began after 0.75 to 0.81 s, against 0.01 to 0.02 s with read-only arrays, in three runs each.
