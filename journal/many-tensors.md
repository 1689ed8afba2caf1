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

The next three sections are of a first design, [on an older base](unlanded.md). Its abridged manifests lost to [seals](seals.md), which also help
when every hash changes. [Today's publisher](#the-second-design) follows them.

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

The benchmark of that time changed one element of 89,088 tensors. It ran old and new in turn, three runs each, with two workers. The 32-core Xeon was shared, **at a load of 70 to 110**,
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

## The second design

That left 11 µs for each numpy tensor, and torch's cost 15 µs more. For 140,000 tensors within 1 s, all of it must fit in 7 µs.

- **The base is flat, and the kernel takes a table.** A numpy array goes to it as it is, with no view.
- **All that follows from names, dtypes and shapes is remembered.** Only those are gathered again, so every refusal still holds at every call.
- **A plain torch tensor gets no numpy view.** One test says that it is dense, in order, in this process's memory and within its storage. It is then
  read by its address, while we hold that storage. Any other tensor takes the old way, with all its checks.
- **Ties are looked for only among tensors that share an address.**
- **Neighbours in a file are read together.**
- **A module is walked four times, where it was six**, and the garbage collector rests meanwhile, as it does while a file's header is parsed.
  A profile of a header charged 1.1 s of 2.6 to a function that only makes dicts. We have not timed these two changes apart.

Processor seconds for 140,000 tensors of 2 kB, each stage timed once and by itself on a busy machine, before the last change:

| | numpy | state dict | FP32 masters, cast | module | folder |
|---|---|---|---|---|---|
| Taking the tensors, the first time | 0.43 | 0.92 | 2.30 | 4.60 | 3.25 |
| The same, later | 0.22 | 0.62 | 0.75 | 4.47 | 2.54 |
| Finding or copying their bytes | 0.06 | 0.11 | 1.36 | 0.12 | 0.13 |

The layout and the plan take 0.2 to 0.5 s, once. The kernel then took 1.2 s for a delta and 2.8 s for a keyframe, which threads share.

Whole deltas, by `python -m benchmarks.experts`, on 24 shared cores at a load of 16 to 45. Each is a run's median of three.

| Seconds | 100 tensors | 140,000 |
|---|---|---|
| numpy, two runs | 0.44, 0.43 | 1.69, 2.08 |
| A state dict | 0.55 | 3.33 |
| numpy, a new publisher's first, two runs | 2.04, 2.93 | 5.61, 6.12 |

**So the aim of 1 s more was missed**, on that machine; we have no figures from an idle one. A state dict of 500,000 published, and again after a restart.

## The third design

With 140,000 numpy arrays, taking the tensors and finding their bytes had fallen to 0.2 s, and the kernel took 0.6 s over all threads. Yet a delta took 1.1 s longer than with 100.
The rest was its pieces: tiny experts were cut into up to 512 ranges, and [each piece costs every loop on its way](terabyte.md).

| Change | What it gained by itself | What it costs |
|---|---|---|
| A model whose chunks average under 8 kB gets no more ranges than its bytes need, or 64. | 1.61 and 1.74 s to a worker's swap became 0.94 and 0.90, in alternate runs. | A host of a part of such a model fetches more of each delta, up to all of it. The model is under 2 GB, and the manifest that it fetches anyway is a fifth of a usual delta or more. [The earlier limit](piece-cost.md), which was taken back, also hit experts of 1 MB. |
| Small tensors are cast 32 at a time. | 1.33 s of one thread became 0.63. | |
| A view of torch's memory is a slice of one array, which the garbage collector doesn't count. | Nothing in the usual version, 0.15 s. The old views took 0.30 in two versions of three in another run. | |
| A folder's columns are made without a list of tuples. | It was not timed apart. | |

Seconds until a worker serves a delta, on 8 cores. The first machine was busy. The second's host kept its cores waiting for a quarter of their time, and its runs were cut short.

| | numpy | state dict | FP32 masters | folder | module |
|---|---|---|---|---|---|
| The first machine: 100 tensors | 0.50 | 0.55 | 0.54 | | |
| 140,000, with all but the first change | 1.60 | 2.23 | | | |
| 140,000, now | 0.83 | 1.49 | 3.66 | 2.02 | 4.15 |
| The second: 100 tensors | 1.08 | 0.99 | 1.18 | 0.94 | 0.85 |
| 140,000, before | 3.72 | 4.28 | | | |
| 140,000, now | 1.77 | 2.45 | 3.79 | | |

**So arrays meet the aim, a state dict meets it on one machine of two, and the rest miss it.** So does a new publisher's first delta, by up to 2.5 s for a state dict.
The masters' 3.66 s was with `np.concatenate`, which gives up the GIL for each array. They are now joined as bytes, which was timed only on the second machine.

## What is left

- **A transformers model with fused experts takes 2.2 to 2.6 s** to be seen as its checkpoint's 141,000 tensors. Over half of that makes the views.
  Remembering them would give wrong names if the model's conversions changed unnoticed.
- **A module misses the aim.** Torch's own `state_dict`, `named_modules`, `named_parameters` and `named_buffers` each take tenths of a second for 187,000 modules.
  Remembering a walk would let a layer that was swapped since go unchecked, and one walk of our own would need torch's private tables.
- **A cast costs 4.5 µs of Python for each tiny tensor.**
- **A folder's header is parsed anew each time**, by `json`, because msgspec would accept a name that appears twice.
- **A publisher's first call** also makes the description, the layout and the plan.
- **A tensor on a device is copied by a call of its own.** Nothing here ran on a GPU.
