# After the last piece, and why threads stand idle

**The problem.** In `standin` the last worker swapped 0.5 to 1.0 s after its last piece, and nobody had traced that. On 16 threads `publish` ran at 49% of its kernel, and a worker at 75%.

We stamped every native call and every stage, in each process. The figures are from 32-core Zen 3 VMs, a fresh one for each run. **Their hosts differed by more than any change here**, so we say
for how long the host kept a VM's cores waiting.

## The stand-in, before the changes

These are milliseconds since the call of `publish`, for the slowest of nine workers in each of four deltas. The host's wait was 0.5 s.

| | | | | |
|---|---|---|---|---|
| Its first piece | 288 | 305 | 94 | 270 |
| The trainer has coded the last piece | 2,036 | 2,053 | 2,095 | 2,255 |
| The commit | 2,068 | 2,081 | 2,120 | 2,288 |
| The worker has the last piece; has heard of the commit | 2,168; 2,160 | 2,172; 2,174 | 2,168; 2,154 | 2,392; 2,382 |
| It has decoded everything | 2,785 | 2,294 | 2,683 | 2,514 |
| It begins to read every byte again | 2,786 | 2,295 | 2,683 | 2,515 |
| It swaps | 2,956 | 2,554 | 2,867 | 2,767 |
| Its processor time: the first pass; the second | 1,972; 175 | 1,568; 252 | 2,063; 188 | 1,700; 243 |
| The loop with its rollouts, the pieces' checks and the pump | 475 | 410 | 480 | 490 |

**No round trip lies between the last piece and the swap, and no wait.** The commit is heard with the last piece, and the manifest and the mark cost at most 1 ms more. Each chunk was decoded once.
The worker's core is simply full from its first piece on, so it ends with a backlog of 0.12 to 0.62 s, and the second pass follows. That pass stays: a promise rests on it.

The same first pass took 1.45 to 2.06 s in the nine workers, and a different one was slowest each time. That fits [a host that puts two of the VM's cores on one](hash-rounds.md).
So the fleet's time is a first piece, 2.0 s of first pass, 0.48 of plumbing and 0.2 of second pass. The aim of 2.45 s needs 0.45 s less.

| Tried | What it gained by itself | Kept |
|---|---|---|
| [Quicker rounds in the hash](hash-rounds.md) | 17% of the trainer's bare pass, and 13% of the worker's | yes |
| A piece of up to 512 KiB is sealed and checked on the loop. | The threads' 40 to 70 ms moved to the loop. No gain is shown. | yes |
| A decoder is kept for each kind of message. | Decoding was 4% of the loops' profiles. It was not timed. | yes |
| The coding thread gives way, so that Python runs with warm caches. | Nothing: the loop took 125 ms against 120, on a busy Zen 5. | no |
| `SCHED_BATCH`, so that events are handled in batches | Nothing: 115 ms | no |
| Fewer, larger pieces | The stand-in's 90 ranges end where its layers' blocks do, so a larger limit leaves 90. | no |
| Standing requests placed before `publish` is called | On paper 0.15 s in the farthest region. But a relay takes a pending version to mean a busy link, and holds keyframes back. | not built |

Both loops' profiles are flat, at about 1,400 calls for a piece.

**At first the stand-in showed no gain.** The run above had a median of 2.87 s. These are the later ones, each on another VM:

| Deltas | The host's wait | Time-to-fleet: median; worst | |
|---|---|---|---|
| 5 | 42 s | 3.55; 3.98 s | In the two quietest spread deltas, the trainer's pass took 1.58 and 1.63 s, and the workers' 1.43 to 2.38. |
| 4 | 166 s | 3.57; 3.75 s | Every pass of every process took 2.0 to 2.3 s. |
| 25 | 204 s | 3.39; 4.78 s | The best was 2.62 s. |
| 4 | 3 s | 3.19; 3.31 s | XOR + zstd took 10.44 s. The publisher peaked at 3,040 MB, a store at 330 and a relay at 413. |

## Old and new on one VM

d2aefb6 had taken [2.82 to 3.10 s](earlier-figures.md#the-stand-in-before-the-quicker-hash), so those runs looked like a regression. We ran d2aefb6 and c9fa6fff in turn on one VM, with the new seed 7919 and no warm-up.
The host's wait was under 2 s in each run. The stages are medians, in seconds since the call.

| In order | Median | Each delta | Coded | The last piece | Swapped | The publisher, MB |
|---|---|---|---|---|---|---|
| Old | 3.20 | 3.26, 3.14, 3.02, 3.38 | 2.29 | 2.40 | 3.16 | 3,054 |
| New | 3.13 | **7.65**, 2.81, 2.97, 3.30 | 2.33 | 2.45 | 3.10 | 3,216 |
| Old | 3.20 | **6.03**, 3.10, 2.88, 3.31 | 2.33 | 2.46 | 3.18 | 3,230 |
| New | 2.68 | 2.61, 2.96, 2.76, 2.59 | 1.99 | 2.09 | 2.66 | 3,213 |
| Old | 3.24 | 3.17, 2.80, 3.31, 3.41 | 2.28 | 2.38 | 3.21 | 3,232 |
| New | 3.07 | 3.09, 3.04, 3.33, 2.63 | 2.21 | 2.33 | 3.03 | 3,227 |

**There is no regression: the VMs differed.** The new code had the lower median in each pair, and 2.97 s against 3.22 over all twelve deltas. But its own runs differ by more than that, so the size of the gain is uncertain.
Every byte and rollout was right. The publisher's memory shows no gain here.

**In one run of each, the first delta was slow on a link.** It was committed after 2.79 s and had crossed after 7.28 in the new code, and after 2.67 and 5.67 s in the old. The worst link carried 1.068 times a delta in those runs, and 1.060 or 1.061 in the others.
The benchmark slows its links tenfold after the keyframe. We suspect that the connections start at their old rate, with [no cap yet](pacing.md), and lose many packets. We did not trace it, so it may also happen on a link whose rate never changes.

## `publish` on 16 threads

We had blamed the stores. With their disks in memory they end 10 to 45 ms after the coding. On one shared disk it is that disk, whose bare writes of three copies took 0.7 s for a model of 6.8 GB.
The loss is in the trainer: its 460 native calls used 5.9 s of processor time, and took 9.0 to 10.1 s to return. So we tried these in turn, three times each, on that model:

| Seconds until it is coded, where the bare kernel needs 0.35 to 0.4 | |
|---|---|
| As it was, in jobs of 16 MiB | 0.81 to 0.91 |
| 15 threads; 24 | 0.78 to 0.93; 0.83 to 0.96 |
| The coding threads give way | 0.82 to 0.83 |
| The GIL changes hands every 0.3 ms | 0.84 to 1.02 |
| Each thread pinned to a core | 0.75 to 0.93 |
| **Jobs of 35 MB** | **0.59 to 0.67** |
| Those, pinned | 0.49 to 0.56 |

More threads don't help and fewer jobs do, so the GIL is the limit. Jobs now go up to 48 MiB, but for the first and the last. [Larger jobs were taken back once](piece-cost.md), since a delta may turn dense
under them. So only a quarter as many now wait in the queue, and all that are under way cover about a tenth of the model at most. We don't pin, since the cores are the trainer's.

The pump also woke the loop while it held its lock. On one core, 35% of the samples with the GIL held were in the call that takes that lock. It now wakes the loop afterwards.
The run that should have timed this met a host's wait of 720 s, and says nothing.

With 12 GB and the stores in memory, `publish` now takes 0.86 s (0.84 to 0.88) against its kernel's 0.59, which is **69%**. The plumbing's own processor time, 1.5 s of 10.3, and 0.07 s for the commit
would allow 83% at best. A native queue of jobs would come next, so that no coding thread needs the GIL.

## A whole worker

A piece that came alone was cut into a share for each thread. But the first pieces all come alone, just when the loop needs the GIL to fetch the rest. Now only a version's last pieces are cut finely.
And the builder no longer takes over from the pre-applier while that is at work, which used to empty the threads. With 10 GB, the two together took a worker from 58 to 64% of its kernel to 70 to 75%.

With 20 GB, three versions took 1.50, 1.22 and 1.45 s, against the kernel's 1.07, 1.01 and 0.92. That is **70%** by medians, and scales to **10.2 s**. At 10 GB, half the threads still idle for the first 0.3 s, while the pieces arrive.

With AVX-512, on 8 cores of a busy Zen 5, the bare passes over 3 GB ran at 26.3 and 73.7 GB/s, which scales to 7.2 s. We have no figure for 16.

## Two regressions

**287 MB in 100 tensors** ran in turn with 6cb05e6, three times six deltas each. The medians were 0.74, 0.55 and 0.58 s then, and are 0.63, 0.44 and 0.46 s now.

**The publisher's memory** had peaked between 3,050 and 3,316 MB. Pieces were sealed on any of 32 threads, and glibc keeps for each the most that it has held, so that was our suspect. Now one thread seals for every four that code.
Four runs peaked at 3,027 to 3,123 MB. Stores and relays still take 300 to 440 MB. Their bounds allow that: 96 MiB of uploads, 128 MiB of the pump's buffers, and 64 MiB of freed heap. We left those alone.
