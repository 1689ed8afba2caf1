# Allocating and freeing buffers

**Problem.** Shared memory has room for two buffers, and a deleted file keeps its memory while anything
maps it. A review found three faults, each of which would strike every worker at once.

- A program that kept its `attach` kept deleted buffers mapped, so its worker could neither restart nor follow a new layout.
- After two versions that the engine couldn't load, the loader still had a view of a deleted buffer, with the same result.
- `mmap(MAP_POPULATE)` holds the GIL, and the old buffer was freed on the event loop. A worker with 2 GB answered nothing
  for about a second, which scales to a minute at 140 GB. One more byte in `config.json` caused that twice.

## Releasing memory that something still refers to

| Option | |
|---|---|
| Drop each stray reference | The loader's was one of several: the joiner, a traceback and any engine can keep one. In a reader, `with pin() as weights` leaves one in `weights`. |
| Truncate the file, or punch a hole in it | It needs nobody's cooperation. But a reader whose pin was revoked may still be reading, and would die of SIGBUS, or take the pages again. |
| **Map anonymous memory over the file's addresses** | Chosen, for the worker and for readers (`worker/mapping.py`). A view that is left reads zeros, and holds nothing. |

The first two were weighed and not built. Zeros break no promise: without a pin, a buffer could already be overwritten at any time.

A reader learns that a buffer is dead by looking for its file twice a second, on one thread for the whole process. A standing
connection to the worker would tell it sooner, but needs a second protocol, and reconnection after each restart. The reader never
unmaps under a pin that still holds, because someone other than the worker may have deleted the file.

A worker that lacks room now waits for it, and names the likely cause. It exits only if it has no version and the whole
file system is too small.

## Taking the pages

Seconds to take and map 4 GiB of tmpfs, by a throwaway script, one run each:

| Threads | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| `fallocate` each slice, then populate it | 5.6 | 3.1 | 3.3 | 4.9 |
| `madvise(MADV_POPULATE_WRITE)` | 4.9 | 1.1 | 1.2 | 1.1 |
| **Read `/dev/zero` into the mapping** | 5.4 | 1.0 | 1.2 | 1.1 |

`fallocate` locks the file. The other two are equal, and both report a full tmpfs as an error. Reading `/dev/zero` also works before
Linux 5.14. Neither gained from more than four threads here; we allow eight.

## Before and after

`python -m benchmarks.buffers`, with buffers of 4 GB, three runs each, on a 32-core VM without huge pages, at a load of 13 to 20.

| | Took before, s | After | Longest stall before, ms | After |
|---|---|---|---|---|
| A start: allocate two | 6.8, 6.6, 7.3 | 5.4, 3.0, 3.5 | 1721, 1716, 1818 | 41, 33, 43 |
| Other tensors: free one, allocate one | 4.7, 4.2, 4.7 | 2.4, 2.8, 2.3 | 1674, 1566, 1668 | 15, 24, 25 |
| `config.json` grows | 4.9, 4.5, 4.8 | 0.003 | 1722, 1705, 1597 | 2 |

With buffers of 16 GB, at a load of 37, a start took 23.5 and 11.7 s, other tensors 10.6 and 9.1 s, and the longest stall was 56 ms.

**What is left.** Allocation is only about twice as fast, and the kernel frees a file on one thread, at about 6 GB/s. Scaled
to 140 GB, a start spends two or three minutes allocating, and a version with other tensors came about 85 s late, as did the one after it, [until the file was kept](bugs/t11-added-tensor.md).
The worker serves and answers meanwhile. Room is judged by the file system's size alone: where memory is the tighter limit, a new
buffer can grow while a reader is still unmapping the old one.
