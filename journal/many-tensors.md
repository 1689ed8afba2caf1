# Many tensors: a version that costs what changed

## The problem

DeepSeek-V3 has 89,088 expert tensors. With each made tiny, a version in which one element had changed took 3.3 MB and over 3 s.

| Bytes | Of what |
|---|---|
| 2.85 MB | the manifest's hashes, 32 bytes for each chunk |
| 0.36 MB | the pieces' tables, with a size of 4 bytes for each unchanged chunk |
| 0.09 MB | the packed layout, and the pieces' headers and checksums |

The time was Python's work for each tensor. Taking the arrays cost 1.6 s, much of it in matching every name against the patterns of
`dtype`, and in numpy's `dtype.name`. Coding cost 1 s. The plan was already kept from one version to the next.

## The manifest

A manifest must be of use after its base has been deleted: a compacted keyframe is checked against it, and a new worker starts from it.

| Option | Why not, or why |
|---|---|
| Store it as a delta on its base's, with the layout as a separate item | A compaction would have to make a whole one, which the trainer has not signed. A new worker would need the chain back to that before it could take a peer's snapshot. |
| Hashes in the signed pieces, and whole lists only on request | It alone helps when every chunk changes. But no node has every piece, so each would know only some hashes. Routes, compaction and repair all match bits by hash before they fetch any piece. |
| Send a whole one only with every keyframe | The stores choose which version to compact, after it is published. |
| **Store it whole, and abridge it on the wire** | The receiver makes the signed bytes again. So disks, the bucket, the log and every check are as they were. |

The trainer records in the manifest which hashes differ from its base's. So any node can abridge it without holding the base, and all agree on
a version's size. Before a subscriber asks for a manifest, it names the newest earlier one that it holds, which takes no round trip. One
that names none, or another, gets the whole. If it has dropped the base by the time the reply comes, the reply counts as a refusal.
Treating that as its own failure would have let a hostile source withhold a manifest for ever, at no cost.

A piece's table now lists only the chunks that have bytes, behind a bitmap, whenever that is shorter.

## The time

- The choice of dtypes is remembered while the names, dtypes and patterns stay the same. A view of a tensor is made only when it is coded.
- The kernel takes 64 chunks in a call. With a whole span of tiny tensors, the views lived long enough to start full garbage collections, which took
  up to 0.4 s of a publish. With a worker's 16, its threads queued for the GIL: 0.7 s for a build, against 0.4 s.
- Chunks of 4 kB or less are coded on one thread. Six threads took 0.9 s where one took 0.57 s.

## Figures

`python -m benchmarks.experts --versions 5`, old and new in turn, three runs each, with two workers. The 32-core Xeon was shared, **at a load of 70 to 110**,
so the processor time is the steadier figure. Each is a run's median of four deltas, after the first.

| | Before | After |
|---|---|---|
| Over the link | 3,300 kB | 15.8 kB |
| Processor time in `publish` | 3.14, 3.19, 3.46 s | 1.00, 0.96, 1.00 s |
| To the last swap | 4.76, 4.54, 4.46 s | **1.58, 1.24, 1.19 s** |
| The same, for the first delta after a keyframe, which makes the plan | 7.02, 5.41, 5.66 s | **2.27, 2.06, 2.09 s** |
| With `--link`, of 200 Mbit/s and 150 ms: to the last swap | 5.39, 5.84, 6.94 s | **2.32, 2.92, 2.17 s** |
| and from the return of `publish` to the last swap | 0.92, 0.50, 0.92 s | 0.17, 0.21, 0.18 s |

The aims were 200 kB and 1 s, and the second is missed. Two runs at a load of about 20 had medians of 1.08 and 1.14 s.

## What is left

- **About 11 µs for each tensor**, on one core: 2 to take the array, 2.5 in the kernel, which must read and hash it, and the rest in Python around
  that. Going lower needs a base that keeps runs of small chunks together. A real expert's tensor is 14 MB, and takes the kernel 8 ms.
- **Torch tensors cost 1.3 s more** at this count, in finding tied weights and in making numpy views. The figures above are for numpy arrays.
- **Each store and relay still writes the whole manifest**, 2.9 MB for each version.
- **A relay that is a version behind gets the whole manifest**, as does a store or worker that has just started.
- **At 141 GB every hash changes, so the manifest is still 4.3 MB**, and reaches the hosts after the commit. Abridging and expanding it cost 2 and 3 ms.
  In the second run at [full size](full-size.md) it reached the last host 0.07 s before the last piece did, so hashes in the pieces would not yet have made
  the swap sooner. In the third it came 0.09 s after the last piece. They would also shorten the 0.24 s in which the other groups confirm the chain.
