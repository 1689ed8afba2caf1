# A rank's load against vLLM's own reload

## The problem

Each load mapped the worker's buffer anew, and took its page faults inside the pause. On one core a read through a new mapping ran at 4.0 GB/s,
and through a kept one at 11.9.

## Keeping the mapping

safetensors maps a file privately and writably. Keeping that mapping would be wrong: a page that a loader had changed in place would hide every later version.

| Option | Verdict |
|---|---|
| Private, and drop its pages before each load | Not built. It moves the faults before the pause, and so delays each version instead. |
| Private, and read `/proc/self/smaps` after each load to find writes | Not built. That walks 35 million entries at 140 GB, under a lock that the engine's allocations need. |
| **Shared and read-only, once a watched load has shown that the loader writes nothing** | Chosen. A loader that writes keeps getting a new private mapping. A write that the watch can't see kills the rank, and so gives no wrong bit. |

The worker has the ranks map a new buffer, fill its page tables and make its tensors while they still generate. A thread unmaps it once it is deleted.
The check of the server's settings moved from each load to its start.
