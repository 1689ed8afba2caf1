# What a piece costs, and what the machine does

**The problem.** `standin` took 3.41 s where 2.5 was the aim. Coding took 0.77 s longer than it does alone, and the last worker swapped 0.72 s after its last piece.
`publish` ran at 28% of its kernel on 16 threads, and 140,000 tensors took seconds longer than 100. None of this had been split into our code and the machine.

## The stand-in, thread by thread

These are processor seconds for each of three deltas, from the kernel's `schedstat`, in one run on an idle Zen 3 VM of 32 cores. We told the threads apart by the order in which they start.

| | Alone | In the run |
|---|---|---|
| The trainer's coding thread | 1.80 | 1.88, 2.66, 2.05 |
| Its event loop | | 0.21, 0.22, 0.19 |
| Its pump: TLS, and the kernel's work for 99 MB | | 0.16, 0.19, 0.16 |
| Its sealing of pieces | | 0.04, 0.06, 0.03 |
| Both passes, in two of the nine workers | 1.70 | 1.89 to 2.38 |
| Their event loops, with the rollouts | | 0.30 to 0.33 |
| Their pumps | | 0.10 to 0.12 |
| Their other threads, which mostly scrub | | 0 to 0.2 |
| Time-to-fleet, by the clock | | 3.24, 3.65, 3.50 |

So **about 0.42 s of the trainer's time is our plumbing**, for 90 pieces and three copies of each. The rest is the same native pass running up to 1.5 times slower, by an amount that changes from
version to version. The host kept the VM's cores waiting for only 0.6 s in the whole run, so we suspect cores that share a real one, and the memory. We did not tell those two apart.
The fleet waits for the slowest of nine workers. One that had no backlog still needed about 0.3 s for the pass after the commit, which takes 0.18 s alone.

**The roofline on this machine** is therefore about 2.05 s of coding, 0.11 s for the last piece's way, 0.3 s for that pass and 0.03 s for a client to ask: 2.5 s, with no plumbing at all.

## Many threads

`python -m benchmarks.ranks --layers 4 --threads 16 --versions 3 --kernel --resume` has 6.8 GB. It ran once each way on that VM, with jobs of up to 35 MB.

| Seconds | Bare kernel | Until coded | `publish` | Bare writes | `resume` |
|---|---|---|---|---|---|
| Three stores on one disk | 0.42 | 0.55 | 1.04 | 0.14 | 1.54 |
| Three stores in memory | 0.38 | 0.50 | 0.56 | 0.08 | 1.11 |

**We had thought that the coding threads were waiting, and that was wrong.** They run at 76% of the kernel, and the call then waits for the stores. A store spends about 4 ms of processor time on a piece of 40 kB, on a busy Zen 5.
A profile shows no one cause: the loop, two handovers to threads, opening, syncing and renaming the file, the lock round that, and the signature. The first row ran in a VM that had yet to touch most of its memory, so it may overstate the disk's share.

## What we changed

| Change | What it gained | What it costs |
|---|---|---|
| The scrub runs at a hundredth of a core while a version is built, and not a tenth. It falls due 8 to 10 s after a swap, which in `standin` is just when the next version comes. | Up to 0.2 s of a worker's core. It was not timed by itself. | Rot may be found later, by half of `scrub_pause_s` at most. At first it was nearly a whole pause, since two passes in a row can be slowed: 19.8 s between two reads of a chunk, where 16.8 are promised. So the time that a pass loses comes off the next pause. |
| Experts that must share ranges anyway get at most 128 small ranges, and not 512. A job is at least 4 MiB, and not 1. A short chunk's hash no longer clears 32 kB. | Together, for 140,000 tensors on a busy Zen 5: 2.0 to 2.3 processor seconds became 1.3 with numpy, and 3.6 became 2.3 with a state dict. They were not timed apart. | A host with a part of such a model, which is under 2 GB, fetches more of its neighbours' bytes. By the planned ranges of 12 layers of 64 experts, 0.65 GB in all, the worst of 2, 4 and 8 hosts fetches 2.0, 3.9 and 7.6 times its part, where it fetched 1.13, 1.4 and 1.8. That is nearly every expert. |
| The count of machines that have answered is cached, and a wait whose condition holds sets no timer. | The count was 5% of the loop's profile. | |

**What failed.** With larger jobs, 24 threads were given all of a dense delta of 100 MB before the first job had shown it to be dense, and a test of the outbox's limit caught it. So a job is now
allowed a keyframe's room until one has ended. Jobs above 16 MiB on many threads would raise the same risk, and we had no figure for their gain, so they were taken back.

The limit of 128 ranges was taken back too. With 0.65 GB and 64 experts a layer, a host of 2, 4 or 8 would have fetched 2.0, 3.9 and 7.6 times its part, and not 1.1, 1.4 and 1.8.
The figures for 140,000 tensors on this page were taken with it.

**What is left** is the cost of a piece itself, at the trainer, the stores and the workers. Half as many pieces would save the stand-in's trainer about 0.1 s, and on paper delay the last piece by 0.08 s, so we did not build that.
A store that checked and wrote pieces natively would help `publish` on many threads the most.

## Afterwards

`python -m benchmarks.fleet --versions 4 --seed 1 --compare none`, on one Zen 3 VM, in this order. The new code has other changes to the worker too.

| | Time-to-fleet of each delta, s | `publish`, s | The host kept its cores waiting, s |
|---|---|---|---|
| 6cb05e6 | 5.0, 5.1, 5.2 | 3.6, 3.3, 3.9 | 1 |
| 538f29c | 2.69, 3.99, 3.72 | 2.15, 2.37, 2.33 | 0.4 |
| 6cb05e6 | 5.0, 4.5, 4.7 | 3.8, 3.2, 3.5 | 0.3 |
| 538f29c | 4.06, 4.13, 3.53 | 3.46, 3.58, 2.92 | 71 |

**The aim is missed, and these runs show no gain over the 3.41 and 3.50 s from before.** In the second row the slowest worker swapped a median of 1.3 s after its last piece. That is more than the
threads above account for, and we have not traced it.

The host was busy during the rest too. With 12 GB on 16 threads, `publish` took 1.32 s (1.26 to 1.90) against its kernel's 0.65, and `resume` took 2.06 s.
287 MB in 100 tensors published in 0.92 to 1.07 s, where 6cb05e6 took 0.47 to 0.82 on a quieter host. In 140,000 numpy arrays they took 1.16 to 1.58 s.
