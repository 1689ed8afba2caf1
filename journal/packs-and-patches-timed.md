# Packs, patches, joins and streams on an idle machine

The pages on these designs give figures from busy cores. These are from idle 32-core EPYC VMs with AVX2, just after the designs landed together. Every byte was compared and was right.
Only the link and the stand-in ran three times in turn with cd62d906. **The rest ran once,** and no step was timed by itself here.

## The link

`python -m benchmarks.link.delta 3 3` sends 1.6 GB over 10 Gbit/s and 150 ms. At cd62d906 its clock stops at the last write, since a relay offered nothing before that.

| Both relays offer it | cd62d906 | e6632b20 | With 0.1% lost, once | Target |
|---|---|---|---|---|
| On new connections, s | 6.63, 4.86, 5.03 | 2.56, 2.67, 2.59 | 2.83 | 2.5 |
| Its copies | 1.09, 1.27, 1.27 | 1.093, 1.098, 1.097, and 0.033 of warm-up | 1.073, and the warm-up | 1.1 |
| After 3 s of rest, s | 3.27, 3.23; 3.77, 3.75; 3.59, 3.71 | 2.03, 1.96; 1.94, 1.95; 1.99, 1.95 | 2.09, 2.13 | 1.8; with loss 2.2 |

One relay or the other has every piece after 1.68 to 1.75 s, so the copy between the relays is all that is left. No rest of 90 s was timed at this size.

## The stand-in

`python -m benchmarks.fleet --profile standin --versions 4 --seed 771204 --compare none --rest 3` gave medians of 3.03, 3.43 and 3.66 s at cd62d906, and 3.25, 2.92 and 3.05 s at 43e3580f. The ranges overlap, and the target is 2.3 s.
The trainer's one core codes for 2.1 s, and a worker builds for 0.8 to 0.9 s after its last piece. Packs touch neither. A worker's processor time for a version rose from 2.8 to 3.2 s to 3.1 to 3.5 s, and a store's by a sixth. We did not trace that.

## The rest

| Command | Result | Target |
|---|---|---|
| `benchmarks.swaps`, at ed105b5b | vLLM paused for a median of 0.142 s (0.123 to 0.241) in 20 patches of 1.6 GB, against 1.10 s for a full load. The worker took 2.07 GB. | 0.15 s, and a third |
| `benchmarks.one_copy --size-gb 12 --threads 16 --no-dense` | The proof ended after 0.82 to 0.83 s, against 0.50 to 0.59 s for the bare kernel. That is 69% of its speed, or 9.7 s at 140 GB. | 85% |
| The same | The peak memory was 1.15 models plus 0.20 GB, and plus 0.25 GB when three versions behind. No dense delta ran. | plus 0.5 GB |
| `benchmarks.starts --size-gb 12 --threads 16 --only-joins --repeats 2` | A join took 8.18 and 6.41 s from one peer, and 7.77 and 6.65 s from two, which is 1.66 GB/s. The donors' rollouts had a 99th percentile of 65 ms, against 8 ms at rest. | 5 GB/s |
| `benchmarks.compaction --size-gb 2.5` | The stores spent 6.07, 6.16 and 6.21 processor seconds for each GB. | 5.7 |
| `benchmarks.streams --layers 7 --ranks 8 --threads 3` | A stream of 12 GB committed after 1.25 s if every rank got every tensor, and after 1.12 s if each got its own. That is 1.78 and 1.60 times a state dict's 0.70 s. | 1.2 times |
| The same | With a snapshot, `submit` of a state dict blocked for 0.33 s, or 0.89 times a bare copy. A replicated stream blocked for 1.15 s, or 3.1 times. | 1.5 times |

A join's first repeat cost 70 processor seconds and its second 25, probably for fresh pages. Even the second kept only four of 16 threads busy, and the event loop for 2.7 of 6.4 s, so the cores are not its limit.

The swaps' figure predates [the check of each proof's base](one-copy.md), which is outside the pause. Two more runs of it gave nothing within their limit of 260 s.
One of those never got past `benchmarks.patches`, which ran just before it, and we could not make that happen again.

## One terabyte

`python -m benchmarks.terabyte --runs 1` ran at full size for the first time, at adf7b186, with the nodes' disks in memory. An earlier try was stopped after 155 s, before it had a result.
The delta had 24,612 pieces and 10.5 GB, and crossed 1.05 times. The stores had it after 42.5 s, and **the host swapped after 65.9 s, against a target of 15.** That is worse than the 48 s that had been projected for cd62d906, which can't run this benchmark.

| Processor seconds | The event loop | All threads | Of those, in the kernel |
|---|---|---|---|
| Each store | 10.5 to 11.0 | 114 to 115 | 71 |
| Each relay | 31.9, 32.8 | 132, 137 | 75, 77 |
| The host | 7.8 | 13.3 | 2.4 |
| A rank | 3.1 | 9.1 | 3.6 |

Two things stand out. A relay's loop still spends 1.3 ms on each piece, which alone is twice the target, and relays still write a file for each.
A store spends 11 s on each GB, where `benchmarks.intake` gave 2.9, and most of that in the kernel. Fresh pages of the VM's memory are our guess, which we have not tested.
