# 141 GB in three regions, under faults

## The question

**At 141 GB in three regions, what does it cost when a store, a relay or a replica's host is destroyed or frozen while a delta is on its way?** Nothing may be wrong or lost, and every whole replica should serve each version within 10 s.

On one machine a delta has 10 MB and crosses in 0.3 s. That can't show a timeout, a queue or a repair that grows with the bytes, and no machine of ours holds the weights eight times.
The trainer needs 16 machines of 32 GiB, and each region's replica 12. With three stores and six relays, 61 machines of 8 cores are the fewest, beside three of one core for etcd.

**The answer: nothing was wrong or lost, but the 10 s were missed.** Whole replicas met them 13 times of 32. A delta took 9.1 to 12.7 s before any fault, and plain TCP needed 11.4 and 12.6 s for the same hops.
One fault added at most about 2 s. Two stores that were of no use at once made one version take 32 s. [Earlier figures](earlier-figures.md#three-regions-before-packs) have every version.

## The method, and what was wrong with the first one

The weights are [flat](three-stores.md#what-is-not-real-in-it), as before. Twelve deltas fill a store's disk, so there is no compaction.

| At first | Why that would not do | Now |
|---|---|---|
| A fault came a fixed time after the call. | Once we counted the pieces, all six faults of a rehearsal had struck after the last one. And a host's pieces come in only a part of a transfer. | It comes once the kernel has counted so many bytes for that node: 600 MB for a store or a relay, and 40 MB for a host. |
| A destroyed node was killed. | Its kernel then resets every connection, so its peers know at once. A lost machine tells nobody. | Its machine first drops all that it sends to the others. A frozen node is still only a stopped process, whose kernel answers. |
| Only the hosts' bytes were checked. | That shows nothing wrong, but not that nothing is lost. | Each file that any store held after a version must be on two stores at the end, with the same SHA-256. |

## Every run

| | Size | Faults | Result |
|---|---|---|---|
| Rehearsal on one machine | 220 MB | 6, by the clock | Right, and served within 2.3 s. We don't know whether they struck in mid-transfer. |
| Rehearsal | 882 MB | 6, by the clock | Right, and within 1.2 s, but every fault came too late. |
| Rehearsal | 882 MB | 6, by bytes | Right. Each struck with an eighth to two fifths of the pieces in. |
| Separate machines; the product of da7be45e; seed 161828195 | 141 GB | 12, by bytes | Right. Median 10.7 s, and worst 31.9. |

We changed nothing in the product afterwards, and so did not run it again.

## Where the seconds went

**With no fault, the machines are the limit.** Each store takes in a delta and now sends about one too, where one region needed a third. During the median delta, other tenants took 6.3 s of CPU from a store's machine and 4.8 s from a relay's.

**A lost relay cost its region 1.2 to 2.0 s**, beside the two other regions in the same version. Its sibling waits out at least a second of silence, and then downloads alone. When a store was destroyed with it, the region was 3.7 s behind.
**A destroyed store** gave 9.1 to 10.9 s, after 8.6 to 9.1 s for the version before. That is within the machines' noise. Each store had sent the relays 280 to 540 MB of the delta when it was struck, so it was in use.

**A lost host stops its own replica and no other.** An empty one built its 12 GB from the keyframe and 8 or 11 deltas, and the replica served 15 and 24 s after its start. After a freeze that took 1.4 and 2.3 s.

**Version 6 took 32 s, because our faults overlapped.** We had guessed that a destroyed store would be whole again by the next version. It needed 58 s for 8.2 GB, and was still copying the keyframe when we froze a second store.
The new pieces were on two stores after 7.7 s, and had reached every host after 9.6. But a commit needs two machines that hold the whole chain, and only one did. It came at 31.0 s, once the frozen store had woken and fetched what it had missed.
That wait keeps a published version from resting on one disk, so it stays. It also means that no version had a frozen store as its only fault. The nearest is version 11, in which region 3 lost nothing else, and took 11.7 s.

**Version 13 took 14.8 s with no new fault**, for a like reason. The store that was still copying its chain took new pieces quickly, and so was one of the two that each piece waits for. Another store had about five of its eight cores stolen, and fell 148 pieces behind.
The commit needed that one, and waited 5.4 s for it.

## Would a store refill sooner with more pieces at once?

It fetches 8 at a time, and got about 0.2 GB/s of deltas here. The second destroyed store needed 118 s for 19.8 GB. So we timed a real keyframe of 880 MB on 8 cores of one busy machine, alternately.

| Pieces at once | GB/s |
|---|---|
| 8 | 1.18, 1.23, 1.09 |
| 32 | 1.49, 1.94 |

**We kept 8.** It already nearly fills 10 Gbit/s, and on the separate machines plain TCP brought the slowest store only 0.25 to 0.31 GB/s. We expect that more would take bandwidth from the deltas that are published meanwhile, and did not measure that.
At 1.2 GB/s a real chain of 94 to 127 GB would take 80 to 105 s. For so long, the loss of a second store stops publishing.

## Left open

- An empty relay copies old deltas from its sibling, oldest first, before the sibling's half of a new one. Hosts take that half from the sibling, so they don't wait for it. One relay was whole after 78 s.
  The other got only about 70 MB/s, and still lacked much when the run ended 220 s after its start. The trials of plain TCP ran meanwhile, and we did not find the cause.
- Whether real NICs give 10 s under faults is still a projection: the time with no fault, and about 2 s.
