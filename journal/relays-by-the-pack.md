# A relay that pays for each pack

## The problem

[The first run at 1 TB](packs-and-patches-timed.md#one-terabyte) took 66 s. Each relay's event loop spent 32 s, or 1.3 ms on a piece, where the link leaves 0.37 ms.
Touching the memory of the benchmark's disks beforehand, with the product unchanged, gave 45 s and a loop of 24 s. So a third of the first figure was the VM's price for new pages.

Profiles of a relay (py-spy and perf, on 4 busy cores) showed that the cost was for each message, and that most messages held one or two pieces.
A pack was limited to what its connection had carried in 20 ms. The cost of the messages held that rate down, and the low rate kept the packs small.

## What we changed

| Change | Why |
|---|---|
| Between servers, a connection that carries over 13 MB/s sends packs of 100 ms, up to 8 MiB. | That ends the feedback. Slower connections, and those to workers, are unchanged. |
| A server reads the rest of a pack in one job (`storage/reads.py`), with one system call for each piece. | Each piece took a job of its own and a dozen system calls, one after the other. |
| A relay writes one file for each pack, on up to 8 threads, and also when its memory is full. | Two threads wrote 0.25 GB/s into new pages, so the queue filled, and each further piece took a job and a file. |
| Pieces are checked on the loop only if one is alone and under 128 kB. | A signature takes 0.17 ms, as long as hashing 600 kB, and every lone piece of 440 kB was checked there. |
| The scheduler hears once in a turn of the loop that more pieces are awaited. | After a commit each missing piece is awaited by itself, and each rewrote several bitmaps of 49 kB. |
| A piece's name is a `msgspec.Struct`. | Its hash is then computed in C. |
| A relay keeps the heap that it has freed, up to its limit for pieces. | Each delta began in new pages, which cost 0.8 to 4 s for each GB, against 0.05 for used ones. |
| Stores and relays have a switch interval of 0.5 ms. | While one thread computes, every other waited 5 ms for the GIL after each system call. |
| Batches of announcements are spaced to 40 MB/s of bitmaps. | By arithmetic, 300 workers at 1 TB would have cost a relay 735 MB/s. This has not run with so many. |
| Stores and relays hash a pack's small pieces in one call of the kernel. | A thread waited for the GIL after each hash. Four threads beside a busy loop, on 4 busy cores, checked 2,380 to 2,490 pieces a second, and now 3,310 to 3,320. The link brings 2,700. |
| `lowest_bits` halves its bitmap, and `positions` skips runs of zeros. | A scheduler alone, fed 1 TB at the link's rate in packs of 18, spent 13.4% of a core on choosing requests, and now spends 5.4%. |

Only the last two were timed by themselves. All but the single system call, the switch interval and those two together took the run at 1 TB from 45.0 to 39.8 s, and a relay's loop from 24 to 15 s, on an idle 32-core VM.
That run also had a quicker listing at the stores.

## The link waited for the uploads

With all of that, the run took 27.4 s, and a relay's loop spent 13.7 s (0.56 ms a piece) and its threads 54 s (5.3 s for each GB). In every run so far the link had carried only 70 to 90 MB/s until the uploads ended, and 1.15 GB/s afterwards.
We first blamed the dozen system calls of each read, and were wrong. A trace of the stores' queues showed thousands of pieces waiting, and one piece in each message.
On a store that is busy with uploads, the read of a pack's first piece takes over 20 ms, which closed the pack. The rate that resulted allowed no larger one either.

Now a pack may hold an eighth of the pieces that wait beyond the first 64, whatever the rate, and a long queue gets four packs for one first read. The rest of a pack is read with one system call for each file, and hashed in one call.
`python -m benchmarks.terabyte --others-changed 0.001 --runs 1 --experts 1 --unpinned --untouched` has all 24,612 pieces, at 65 kB each. It ran once for each row, on **a busy machine** (load 100 to 130), and every byte was right.

| | Crossed, of what the stores had taken in after 10 to 12 s | From the last upload to the swap, s |
|---|---|---|
| Before | under 5% | 9.6 |
| Packs that follow the queue, and one read for each file | 47% | 4.5 |
| And four packs in a row | over 90% | 2.9 |

## The copy between the relays

**`benchmarks.link.delta` still misses its 1.8 s and 2.5 s, and is no quicker than before these changes.** It gave 2.06 and 2.11 s on one idle VM, and 2.41 and 3.02 s on another, against 1.94 to 2.03 s earlier on a third.
These VMs' kernels pack busy threads onto few cores, so the benchmark now gives each node cores of its own. In a profile, 44% of a relay's time went to new pages for the page cache.
So we tried other ways to write, in turn within one cluster on an idle 32-core VM. These are the seconds until both relays offered the delta.

| | With cores of their own | Without |
|---|---|---|
| **Kept:** through the page cache | 2.02, 1.96 | 2.41, 3.10 |
| With `O_DIRECT` ([the patch](../benchmarks/alternatives/relay_direct_writes.patch)) | 2.17, 2.23 | 2.35, 2.89 |
| The same on two threads | 2.43 | 2.30 |
| Through the page cache, at a low priority | 2.56 | |

One relay or the other had every piece after 1.66 to 2.07 s. Direct writes had cut a relay's processor time from 5.7 to 3.6 s for each GB on a busy machine, but they gained no time here.

## What we did not keep or build

- **Huge pages for the buffers.** New memory cost 3.3 s for each GB in huge pages and 0.8 in small ones, probably since only the small ones were still backed by the VM's host.
- **Announcements and requests as runs.** Packing and unpacking a sibling's bitmaps takes 1% of the loop, so a new message would gain little with few workers.
- **Deleting `storage/requests.py` and `storage/items.py`.** Packs have not made them redundant. They carry the uploads, which need a confirmation of durability and a grant of room, and the reads of excerpts, and a subscription has none of those.

## Reads of the head that overlap

A relay may have six hurried reads out ([T8](bugs/t8-short-lease.md)), and we feared that this feeds an overload. We ran a relay's `HeadWatcher` for 40 s under the default lease, with 300 workers that kept asking urgently, and a stand-in for the store.

| A read takes | Reads a second, with one out at a time and with six | The workers' mean wait, s |
|---|---|---|
| 0.15 s | 3.33, 3.33 | 0.30, 0.31 |
| 2 s | 0.50, 0.80 | 3.5, 2.6 |
| 4.5 s | 0.23, 0.80 | 8.3, 5.1 |

Reads overlap only a period apart, so a slow relay makes a quarter of the reads of a healthy one, and its workers wait less. [Starved campaigns](bugs/f11-campaigns-on-starved-cores.md) showed no difference either. We left it.
