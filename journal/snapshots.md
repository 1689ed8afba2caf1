# A trainer that waits only for a copy

## The problem

`submit` held the trainer until its shard was coded, at about 1.8 GB/s for each core. At 141 GB that was 1.4 s for the median rank and [4.3 s for the slowest](where-the-time-goes.md), and every GPU waits for the slowest.

## The designs

Both are built. One codes the trainer's tensors where they lie. The other copies them into a buffer that is kept from call to call, in runs of 16 MB on all of the rank's threads, and codes the copy.

`python -m benchmarks.streams --hidden 4096 --layers 2 --ranks 3` publishes 0.86 GB from three ranks of one thread each, with the other nodes on one core. Each figure is the median of three deltas, **on a very busy machine**.
Each cell has two runs, of which the second had `--fleet`.

| Way | Seconds blocked | Seconds to the commit | Until a worker serves it | Memory, in shares of 0.29 GB |
|---|---|---|---|---|
| A bare copy | 0.078; 0.099 | | | |
| Coded in place | 0.415; 0.369 | 0.92; 1.38 | 3.28 | 1.37; 1.50 |
| A snapshot | 0.086; 0.114 | 0.95; 1.70 | 3.65 | 2.42; 2.54 |
| A stream to all ranks, coded as it comes | 0.551; 0.639 | 1.03; 1.68 | 3.60 | 1.63; 1.70 |
| That stream with a snapshot | 0.226; 0.277 | 0.91; 1.62 | 3.47 | 2.52; 2.58 |

A state dict's snapshot blocked for 1.10 and 1.15 times a bare copy. A stream's blocked for 2.9 and 2.8 times, which misses the target of 1.5. Its ranks wait for each other at every tensor, and each shares its one core with the coder.
We guessed that the coder was the cause, and had it start no block during a copy. That is the second run, and it gained nothing that could be told from noise, so it was taken out again.

## The choice

The snapshot is the default, since the time that it saves is that of every GPU, while a version is later by about one copy. That was 0.03 and 0.32 s to the commit in these noisy runs. But it doubles a rank's memory, and a single process with a large model may not have that.
So both stay in the package. A rank takes a snapshot if the snapshots and bases of its host's ranks fit in half of the available memory. The ranks need not agree on it. `publish` waits for the commit anyway, and never takes one.

A stream needs no second mechanism: with a snapshot it has enough blocks for the whole share.

## A stream's snapshot

On an idle 32-core VM, a replicated stream of 12 GB over 8 ranks blocked for 1.15 s, or 3.1 times a bare copy. The coder ran beside the copies, and both are bound by memory. The earlier try probably failed because the coder started its blocks between two tensors.
Now the coder waits for as long as copying has taken a third of the stream's time. That gave 0.565 s, or 1.68 times a bare copy, and 0.90 s with [the comparison of replicas](streams.md#replicas-that-disagree). Both miss the target of 1.5.

Copies of 1 to 32 MB were equally fast, since glibc uses ordinary stores for all of them. Non-temporal stores took 0.08 processor seconds for each GB where those took 0.11, on busy cores, so a stream's snapshot now uses them. The benchmark's bare copy still uses ordinary stores.

## A snapshot of the weights is not one of the model

`config.json` is made from the model's live layers. With a snapshot that happened after `submit` had returned, so a trainer that then changed its rotary base published the old weights with the new base.
Waiting for the head's files would have made every `submit` wait for the stores. So the files that the version will most likely have are corrected before the trainer goes on, and it waits for the stores only if those are unknown.

## What was not measured

Nothing ran on a GPU. A tensor on a device is copied to pageable memory and then into the snapshot. Pinned memory would save the second copy, and should be tried on real hardware.
