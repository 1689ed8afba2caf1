# Native loops for a rank

The code is `codec/kernel/cells.c`, `codec/cells.py`, and `plan.py`, `staging.py` and `devices.py` in `integrations/patching/`. Nothing has run on a GPU.

## The problem

In [passes of torch](patch-maps.md#speed), on an idle machine with 8 threads, a rank of 1.59 GB with 3% changed paused for 0.53 to 0.68 s, against a target of 0.15 s. It staged for about 1 s, where it must keep up with a proof of about 20 GB/s.
Expanding the patch for it came on top, and kept under two of 16 threads busy. A spike in C had paused for 0.10 s and staged in 41 ms, on five threads.
For a GPU, each of eight ranks spent 9 ns of the host on each of the *model's* changes, which projects to 19 s at 140 GB.

## The roofline

At 3%, the 23.8 million changes touch 62% of the cache lines if they are even, and fewer if some experts are busy.

| Step | Memory that it must move, at 1.59 GB |
|---|---|
| Staging | It reads 0.12 GB of records and writes 0.14 GB. So arithmetic bounds it, and not memory. |
| The exchange | It reads and writes up to 0.99 GB of lines, and 0.14 GB of the reserve. |
| The check | It reads 1.59 GB. |
| A bare copy, for comparison | It reads 1.59 GB and writes as much. |

So the pause moves about 3.8 GB against the copy's 3.2 GB. On a CPU it can't be much shorter than a bare copy, and the gain is from skipping the loader.

## The design

| Choice | The other option | Why |
|---|---|---|
| Staging reads the sealed records itself. | Expand them with `Patch.changes`, and translate the arrays. | Expanding writes and reads 12 more bytes for each change, in fresh pages, with one call for each tensor. |
| Staging runs on the host for every device, and uploads cells and values. | Translate on the device. | There is one staging code, which CI runs. A GPU gets 6 bytes for each of its own changes in one copy for each round, and runs no kernel beside the engine's. |
| A rank reads only the chunks that its links' rows reach. | The worker sends each rank its boxes. | The worker needs no map. A tensor that is sharded by columns is still read by every rank. |
| The exchange and the check are two passes. | Sum each stretch just after its exchange, from the cache. | That would save a quarter of the traffic, for contiguous links alone, and a later stray write would go unseen. It was not built. |
| The check adds 8 rows at once, to columns that stay in the L1 cache. | Two passes, as torch makes. | Memory is read once. |
| Python's threads each make a few long calls. | Threads in C, or OpenMP. | The engine's OpenMP threads are busy while it serves. |

An engine on a CPU pins its main thread to one core, and new threads inherit that. So the pools take the cores of all the process's threads.

The exchange, the undo and the sums also exist in torch, for other devices. The tests run both kinds on the CPU, against the same plain comparison.

## Figures

`.venv-engines/bin/python -m benchmarks.patches --repeats 2` ran on four cores of a busy Xeon VM, at a load of over 100 on 32 cores. The checkpoint has 1.59 GB, the experts' shares of the changes follow Zipf's law, and every byte was compared.
The torch figures are the earlier ones from the same kind of busy machine, and were not taken in turn with these. Its staging began with expanded arrays.

| Seconds at 1% and 3%, on four threads | Torch | Native | Native, processor seconds |
|---|---|---|---|
| Staging | 0.37, 0.70 | 0.048, 0.103 | 0.089, 0.272 |
| Exchange | 0.09, 0.21 | 0.030, 0.057 | 0.061, 0.123 |
| Check | 0.13, 0.14 | 0.058, 0.054 | 0.149, 0.150 |
| A bare copy | 0.12 | 0.20 | 0.67 |

We had guessed 3.5 ns for each staged change, and it takes 9 to 11 ns on these busy cores. About 60% of that is translating and predicting, 15% decoding the gaps, and 11% the seal.

**On an idle 32-core EPYC VM with AVX2,** `python -m benchmarks.patches --threads 8 --repeats 1 --seed 5521` ran three times. The torch figures are the earlier ones from that kind of machine.

| Seconds at 3% | Torch, three runs | Native, two runs |
|---|---|---|
| Staging | 1.12, 0.95, 0.97 | 0.047, 0.058 |
| Exchange | 0.59, 0.42, 0.49 | 0.030, 0.034 |
| Check | 0.10, 0.10, 0.10 | 0.022, 0.030 |
| A bare copy | 0.09 to 0.11 | 0.059, 0.082 |

So the pause is 0.052 and 0.064 s, which is under a bare copy's time, and four threads stage 27 to 34 GB/s of weights.

**The first of the three runs printed nothing in 260 s, and used 373 processor seconds. We don't know why.** It was that machine's first use of torch, and the benchmark prints only at its end, so nothing shows which phase it was in.
On the busy Xeon, one full run with no compiled Python and 20 small runs all finished. One guess is learning, whose torch operations wait for all of OpenMP's threads.

**For a GPU's host,** the first of eight ranks staged in 0.102 s on one busy thread (`--ranks 8 --stagers 1`). That is 4.3 ns for each of the model's changes, against 9 ns before, which left out the expanding.
It projects to 9 processor seconds for each rank at 140 GB, or 2.3 s on its four threads. Every rank still decodes all changes of a tensor that is sharded by columns.
