# A real keyframe of 94 GB

## The question

**Does a real keyframe of 94 GB work from end to end with three stores: the first publish, a compaction, a replaced store and a replaced host, with bounded memory and no timeout?**

One machine can't hold the weights four times. They need 16 trainers and 12 hosts of 32 GiB, beside three stores and two relays.
A store needs about 250 GB of disk, and each machine has 25 GB. A bucket would not help, since a store confirms a version only when its own cache holds the chain too.
So each store [borrows its disk](lent-disks.md) from eleven machines of one core, and the times of this run are those of that disk. The smallest cluster has 69 machines and 300 cores.

## The answer: it works, and a replaced host was far too slow

This is one run with seed 805585785, on the code of a1896ec8. The machines were shared EPYC VMs with AVX2, taken as they came, and the link had a round trip of 150 ms. Each relay had 25 GB of disk.

`python -m benchmarks.machines.large plan full --deltas 9 --every-s 45 --setting keyframe_every=8 --fault 'destroy worker-5 2 20 5' --fault 'destroy store-3 3 200 5' ...`, then `run` and `report`

| Step | Result |
|---|---|
| The first keyframe, of 93.9 GB | `publish` returned after 419 s, and the replica served 1.1 s later. The lent disks took in 0.23 GB/s. |
| 30 deltas of 1.59 GB | The median time-to-fleet was 13.1 s, of which `publish` took 11.3 s. The least was 10.2 s, and the most was 19.4 s apart from the version that lost a host. |
| A host of the replica was killed, and started empty | **It served after 350 s,** and its replica refused rollouts meanwhile. |
| A store was killed in mid-upload, and started empty | It had the keyframe again after 10 minutes, while versions and a compaction went on. |
| The compaction | It was recorded about 16 minutes after its version. Each store made a third of the pieces and copied the rest. |
| The check | All 372 buffers had the trainer's bytes by SHA-256, and the 25,828 stored items that were compared ended unchanged on all three stores. No publish timed out, and the whole replica refused none of 22,910 rollouts. |
| Peak memory | A store took 1.3 GB, a relay 2.6 GB, a rank 19.3 GB with its shard of 8.8 GB, and a host 25.4 GB with two buffers. |
| Peak disk | A store took 234 GB. |

We did not time plain TCP or the lent disks in this run. [An earlier run](lent-disks.md) gave such a disk 0.5 GB/s, and 3.4 to 4.6 s for a delta's files.

## What the run found

1. **A relay that passes a keyframe on was paced by the joiner's stalls.** The host had no peer with its part, and the relays had evicted the keyframe. It got about 15 pieces every 7 s, or 27 MB/s.
   The relay now fetches ahead as fast as the host takes pieces. That fix was tested in the simulation and with small real nodes, and not at this size.
2. **A relay filled its file system to the last byte.** That ended a first attempt, just after the keyframe was served, because the benchmark's own records were on that disk. A relay now leaves some room free.
3. **The keyframe crossed the link 1.86 times.** Pieces went on crossing for 220 s after every host was serving it, although the relays had no room to keep it. In the first attempt it had crossed 1.09 times when it was served.
   The cause was that a relay fetched, after the commit, every piece that was not on its disk, including those that it had already passed on and evicted. That predicts 1.09 + (94 - 25) / 94 = 1.82 copies.
   A relay now skips a keyframe's piece that its disk has refused, until a worker asks for it. In the simulation, with room for under half of a keyframe, 1.30 and 1.52 copies became 1.00. The fix has not run at this size.
   A delta that is too large for both a relay's disk and its memory still crosses again, 1.43 times in the simulation. We left that, since a worker that had missed a piece of it would be paced by its stalls.
4. **The emptied store could not finish its own compaction for 19 minutes,** and logged that a piece was not held. It recovered by itself. The two others had recorded the keyframe by then.
   The simulation gives the same line. The store lacked the older keyframe, and the others had not made that piece yet. Nothing had failed, so a store that is refilling now waits without a warning.
5. **The stores' socket buffers were too small for the link,** as their warning said. We raised `tcp_wmem` and `tcp_rmem` for the second attempt. We don't know whether [the last run of deltas](where-the-time-goes.md) had the small ones.
