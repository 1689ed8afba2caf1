# A trainer that waits only for a copy

## The problem

`submit` held the trainer until its shard was coded, at about 1.8 GB/s for each core. At 141 GB that was 1.4 s for the median rank and [4.3 s for the slowest](where-the-time-goes.md), and every GPU waits for the slowest.

## The designs

Both are built. One codes the trainer's tensors where they lie. The other copies them into a buffer that is kept from call to call, in runs of 16 MB on all of the rank's threads, and codes the copy.

`python -m benchmarks.streams --hidden 4096 --layers 2 --ranks 3` publishes 0.86 GB from three ranks of one thread each. These are medians of three deltas, **on a very busy machine**.

| Way | Seconds blocked | Seconds to the commit | Memory, in shares |
|---|---|---|---|
| Coded in place | 0.415 | 0.92 | 1.37 |
| A snapshot | 0.086 | 0.95 | 2.42 |
| A bare copy | 0.078 | | |

## The choice

The snapshot is the default, since the time that it saves is that of every GPU, and the time that it adds to a version is one copy's. But it doubles a rank's memory, and a single process with a large model may not have that.
So both stay in the package. A rank takes a snapshot if the snapshots and bases of its host's ranks fit in half of the available memory. The ranks need not agree on it. `publish` waits for the commit anyway, and never takes one.

A stream needs no second mechanism: with a snapshot it has enough blocks for the whole share.

## What was not measured

Nothing ran on a GPU. A tensor on a device is copied to pageable memory and then into the snapshot. Pinned memory would save the second copy, and should be tried on real hardware.
