# 141 GB with three stores and two relays

## The question

[The earlier runs](full-size.md) spread a delta over 42 stores and 16 relays. Now each of three stores takes in all 1.65 GB, and so does each of two relays.
One machine can't hold 141 GB four times. So only separate machines can tell **whether those five keep up with a link of 10 Gbit/s, and where each second goes.**
The weights need 16 trainers and 12 hosts of 32 GiB, so 33 machines of 8 cores are the fewest, with three of one core for etcd.

**The answer: every byte was right, and the median was 6.7 s in one run and 9.2 s in another.** These machines can't show 3 s. Their traffic goes through tunnels, and plain TCP needs 5.5 and 9.2 s for the same bytes on the same hops.
[Earlier figures](earlier-figures.md#141-gb-before-packs) has both runs in full.

## What is not real in it

A machine has 25 GB of disk, and [lent disks failed](lent-disks.md). So the weights are *flat*: each is 1/64, or with a chance of 1.5% one of that value's neighbours, drawn afresh at every step.

| Two passes on one core, scaled to 141 GB | The usual synthetic weights | Flat |
|---|---|---|
| Changed in a step; the delta, coded by class in both | 3.01%; 1.60 GB | 2.97%; 1.64 GB |
| Encoding it; decoding it, GB/s | 3.5, 5.0; 8.6, 9.0 | 6.2, 5.3; 9.7, 9.8 |
| A keyframe | 93.8 GB | 2.1 GB |
| Encoding it; decoding it, GB/s | 1.2, 2.5; 3.9, 5.2 | 0.4, 0.4; 0.8, 0.7 |

So deltas have their real size and are somewhat cheaper to code. **The first keyframe and the compactions are not like real ones:** they move a 44th of the bytes, and take about six times as long to code.

- Twenty deltas still don't fit. So `keyframe_every` was 9, and the harness pruned after each compaction. It published one delta beside the stores' compaction and one beside the relays', and otherwise waited for them.
- A store also compacts once the deltas outweigh a keyframe, which here is after two. The harness turns that rule off (`flat_store.py`).
- Each store could send the region a third of 10 Gbit/s, so none could use what another left.

## Every run

| | Commit; seed | Machines | Deltas | Time-to-fleet: median; worst | `publish` |
|---|---|---|---|---|---|
| Stopped in its first compaction | d2aefb6; 2678749218 | as they came | 9 | 11.6; 15.5 s | 8.5 s |
| Run 1 | d7648b15; 3970982352 | the 33 quickest of 38 | 20 | 6.73; 9.46 s | 4.57 s |
| Two [trials of pacing](pacing.md#at-full-size) | the same, patched | the same | 6 each | 6.7; 9.0 s, and 6.3; 8.4 s | 4.4 and 4.5 s |
| Run 2 | f2279323, with the changes to the cap and the manifest; 4066039499 | 33 of 38 others | 20 | 9.17; 13.52 s | 7.11 s |

No digest or tag was wrong in any, and no rollout was refused.

**The stopped run was shaped wrongly.** We had capped the trainer's whole site, and the connections lost a fifth of their packets at about 450 Mbit/s, which is a 22nd of the link. We infer that the cap was divided among all 22 machines.
The relays' count showed 1.00 copies all the same, so the harness now counts at the stores too.

**Run 2 has the newer code, and is slower.** Other tenants took 5.3 s from a store's machine during the median delta, and 6.4 s from a relay's, against 0.7 and 0.5 in run 1. Plain TCP over all the hops was slower by more than we were.
So the two runs can't say what the code gained.

## What we changed

**A second question** came from the stopped run: was it the stores' and relays' code, their machines' fresh memory, or the shaping? On one machine those five are simply short of cores. So they got five machines, and eight small ones uploaded noise (`noise.py`).
Each row is one run of four deltas after the first, on the same machines.

| | On two stores | On both relays | A store's CPU |
|---|---|---|---|
| Before | 4.4 to 4.7 s | 8.0 to 9.5 s | 8.9 to 11.9 s |
| **New pieces are sent on from memory** | 3.6 to 4.9 | 7.2 to 9.0 | 9.2 to 11.2 |
| **And writers name their files side by side** | 3.5 to 4.6 | 8.6 to 9.1 | 8.0 to 9.8 |
| Those two with `O_DIRECT` | 3.2 to 4.0 | 6.9 to 11.3 | 6.7 to 9.0 |
| Those two, with all memory touched beforehand | 3.9 to 4.7 | 6.5 to 7.3 | 7.1 to 11.5 |
| Plain TCP: the upload alone; the relays' exchange alone | 2.2 to 2.9 | 4.0 to 5.4 | |

The machines' noise is as large as any of these gains. We kept the first two for what the stopped run's profile showed. Two stores sent the relays only 15 MB/s while uploads lasted, we think since each read queued behind the writes.
And its writers waited for one lock almost as long as for their fsyncs.

- **`O_DIRECT` lost.** Alone it writes a delta with 0.5 to 2.3 s of CPU, where the page cache takes 4.5 to 9.6. But most of that is the first touch of a virtual machine's memory, and in a store it saved only about 1 s.
  A relay with a slow disk would lose the cache that now absorbs a delta.
- **The link's first cap was far too low**, which cost the first four deltas of run 1 about 3 s each. See [pacing](pacing.md#at-full-size).
- **Hosts waited for the manifest.** A host takes each piece from the relay that has it first, but a relay assembles the manifest only once it has copied the other's half. In 7 of run 1's 20 deltas the manifest came 0.4 to 0.8 s after the last piece, and in a trial 1.6 s.
  A relay that is 64 pieces behind now fetches it, for 0.3% of a delta. In run 2 it came more than 0.4 s late in none, though a starved relay's copy once ended 21 s after the hosts had their pieces.

## The trainer, compaction and a real keyframe

These are on run 1's machines.

- **16 machines publish 16 times the weights in 3.1 times the time of one**, where the aim is 1.5: 4.57 s against 1.48 (`--layers 5`, six deltas). The last rank has coded after 2.40 s against 1.24. The rest is the stores' intake, for which plain TCP needs 4.0 s.
- **A store compacted 141 GB in 170 s** on 8 cores, and in 220 to 230 s in run 2. That is under three versions at the real pace, but it is of nine deltas and a flat keyframe.
- **A real keyframe** of 16 layers, 18.8 GB, had crossed after 40.3 s and was served after 45.6. At the bare link's rate it would take 47 s, and at a true 10 Gbit/s 15.

## Where to look next

A store's loop spends 1.9 s on a delta here, and a relay's 2.5 s. On an idle machine a relay's spends 0.8 s, with no workers. So even with real NICs the loops' work for each piece would be close to the limit, and 3 s is not assured.
After the last piece, a host needs 0.4 to 0.5 s to swap.

[A later run](three-regions.md) has three regions, and faults.
