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

## A host with no donor, behind relays with no room

On separate machines a replaced host of a replica needed its part of 12 GB, which no peer had. The relays had no room for the keyframe of 94 GB. The host got 27 MB/s, and took 5 minutes where the link needs 7 s.
A relay fetches a keyframe whole only once. After that it fetched just the 15 pieces that a stall named, and the next stall came 5 s later. The keyframe's pieces also pushed the chain's manifests out of the worker's cache, 46 times.

| Option | Why, or why not |
|---|---|
| The relay fetches the whole keyframe again | The link would carry 94 GB for 8, and each piece would push another out of the relay's memory. |
| The worker names its whole part at once | A worker that is slower than the link would lose pieces from the relay's 2 GB before it had taken them. |
| The relay reads ahead of the worker's requests | It doesn't know where a part ends or jumps, and both relays must want a piece for it to cross promptly. |
| **The relay says that it has no room, and the worker keeps naming its next pieces** | The window is a quarter of the relay's memory. Only a relay with no room starts this, so nothing changes elsewhere. |

A part's only host is asked after one second, without a stall. The worker's cache now evicts a manifest only if it has not been used lately.
In the simulation, with a link that needs 6 s for the keyframe, one worker served after 91 s before and 9 s after. Three workers took 95 and 17 s, of which 10 are their waits for each other's manifests.
