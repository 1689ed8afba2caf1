# What limits a join

## The problem

[The bulk copy](bulk-joins.md) gave 1.66 GB/s at 12 GB on an idle 32-core VM, where the aims are 3 GB/s on 8 threads and 5 on 16. Donors' rollouts went from 8 to 65 ms at the 99th percentile.
`benchmarks.starts` now prints a timeline. The process needs 0.8 s to listen, the first manifest 0.05 to 0.5 s, and the last pass over every byte 0.2 s. The copy took 5.0 to 5.4 s, with 8 threads or 16, and with one donor or two.

**The roofline.** The new worker uses 23 to 26 processor seconds on that VM, which has only AVX2. So 8 threads can't serve in under 4.0 s, and 16 in under 2.6 s, which is 3.0 and 4.6 GB/s with the start counted.

## Each change by itself

These are single joins of 12 GB from two donors that answer rollouts, on 16 threads unless it says. "Used memory" is freed just ahead of need, since this VM's host takes free memory back (`benchmarks/starts/memory.py`).

| | The copy, s | Serving after, s | Processor seconds | The donors' | Their rollouts' p99, ms |
|---|---|---|---|---|---|
| Before, in free memory | 7.7 | 8.8 | 72 | 28 | 45 |
| Before, in used memory, as all below | 5.5 | 7.0 | 25 | 25 | 51 |
| **Huge pages without page tables** | 4.2 | 5.4 | 23 | 24 | 62 |
| And 8 threads in the pump, in place of 4 | 4.1 | 5.4 | 26 | 26 | 64 |
| **And raw spans** | 3.7 | 5.2 | 26 | 19 | **10** |
| **And pages taken by the thread that decodes** | 3.4 | 4.9 | 26 | 19 | 11 |
| And 40 spans at once, in place of 23 | 3.5 | 4.8 | 26 | 18 | 11 |
| The last but one on 8 threads | 3.5 | 5.1 | 24 | 18 | 11 |
| The same with 4 threads in the pump | 3.4 | 4.7 | 23 | 18 | 13 |

Raw spans are what cures the donors' rollouts, but they need half as much again of a NIC. No threshold on the rate tells a full NIC from full cores, so a copy that exceeds 1 GB/s times both ways for 40 spans, and repeats that every 2,000 spans.
Where a NIC is the limit, that sends 3% of the spans raw. We suspect that coding hurt the rollouts through `realloc`, which copies under the lock of the one heap on a thread of low priority. A snapshot's body now gets its room at once.

**After all of it,** with the loop's share cut from 2.7 to 2.2 s by comparing hashes as bytes, which keeps the GIL, the same VM gave these single runs:

| | The copy, s | Serving after, s | Raw spans | Donors' p99, ms |
|---|---|---|---|---|
| **As it is, on 16 threads** | **2.9** | **4.5** | a tenth | 18 |
| Always coded | 2.6 | 3.8 | almost none | 21 |
| Always raw | 3.5 | 4.8 | all | 10 |
| 8 threads in the pump | 2.9 | 4.4 | over half | 20 |
| And Python's switch interval at 0.2 ms | 2.5 | 3.7 | nine tenths | 14 |
| 8 in the pump, and each thread pinned to a core | 2.7 | 4.0 | | |
| **As it is, on 8 threads** | **3.1** | **4.5** | nine tenths | |

So the copy runs at 3.9 GB/s on 8 threads and 4.1 on 16, and a whole start at 2.7 on either. Both aims are missed. The runs vary by as much as the last variants differ.
About 1.4 s of the loop and the GIL's handovers are left for 800 spans, so the next step would be one request for a run of spans.

**Wrong guesses.** Using and freeing the memory just before a join did not keep it from the host. A deeper window gained nothing. Receiving straight into the buffer was not built, since that copy is under a tenth of the processor time in a profile.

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
With real nodes, a replica of two hosts and empty relays of 100 MB behind 1 Gbit/s and 150 ms, a replaced host served after 7.5 s. The link carried 358 MB, which is its part alone and needs 2.9 s.

## A wave of preemptions

`python -m benchmarks.fleet --profile fleet900 --scenario wave --rest 3` replaces 100 of 300 workers and one relay at once. It ran once on an idle 32-core VM, before any change on this page.
The new workers served after 38.1 s at the median and 49.7 s at worst, where the aim is 60 and a NIC needs 31. The survivors' time-to-fleet rose from 4.6 to 5.07 s, and none refused.
The surviving relay served 20 deltas' worth during one version, which is the new relay's copy of the keyframe. We had planned to seed no piece at a new worker, and to slow the copies during a delta. Neither was needed.

## A cold region's last seconds

Ten workers and two relays start cold, and the link needs 83.3 s for the keyframe, three deltas and packet headers. The aim is 90 s. `python -m benchmarks.cold` now says when the link was in use.
On starved cores it took 104.3 and 104.6 s, and 109.0 with a compaction meanwhile, each at 1.05 copies with headers. With less load it took 95.4 s:

| | Seconds |
|---|---|
| Starting, reading the head and the manifests, and hearing that no worker has anything | 3.7 |
| The bytes | 83.3 |
| The link idles, mostly since BBR drains it for 0.3 s in every 11 to measure the round trip | 3.8 |
| The last pieces spread. Each takes 0.5 s for a hop here, and would take 4 ms at full size. | 4.6 |

**The aim is missed.** Workers that say at once that they have nothing would gain a second at most. That was part of the run of 95.4 s, and was not kept. Restarting BBR every few seconds would gain 2 s, and was not tried, since each restart overflows the router's queue.

In one simulated cold start a piece crossed twice. The small pieces of a delta had given both relays' stores room for several requests at once, and one relay took a piece of the other's share that lay just beyond the two that it leaves to the owner.
A relay that still has pieces of its own now also leaves the owner as many as its store has just sent.
