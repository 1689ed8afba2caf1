# What limits a join on an idle machine

## Taking pages

A new buffer's file gets huge pages through `MADV_COLLAPSE`, which collapses no empty range. The worker used to touch one small page of each through its mapping, and then collapse 4 MiB.
A profile of a join showed a tenth of its processor time in `smp_call_function_many_cond` and spin locks under that call. Each touched page has a page table, and the kernel interrupts every core to free one.
Each call also waits for all cores to drain their page lists.

| Taking 1 GiB on 4 cores of a busy VM, three runs each, in turn | Seconds |
|---|---|
| Touch, and collapse 4 MiB | 4.0, 4.3, 4.6 |
| Touch, and collapse 16 MiB | 1.3, 2.7, 2.9 |
| `fallocate`, and collapse 4 MiB | 1.5, 1.6, 3.7 |
| **`fallocate`, and collapse 16 MiB** | **0.3, 0.7, 0.8** |

Those times include the host's faults, which vary. On an idle 32-core VM the copy of 12 GB went from 5.5 to 4.2 s by this change alone.
