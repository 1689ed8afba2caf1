# Where a terabyte's time goes

**The problem.** A delta of 1 TB [took 66 s](packs-and-patches-timed.md#one-terabyte) in `python -m benchmarks.terabyte`, against a target of 15 s. The stores had it only after 42.5 s.
This page is about the stores and the benchmark. Each run below ran once, on a 32-core VM that had nothing else to do, and every byte was right.

**The roofline.** The link needs 8.8 s for the 10.5 GB, and the commit, two round trips and the host about 1.5 s more. So the stores must take in about 1 GB/s, and all the processes together have about 400 processor seconds.

## The runs

| Seconds | Stored | The link is done | Swapped | A store's loop; all threads; in the kernel | A relay's |
|---|---|---|---|---|---|
| adf7b186 | 42.5 | | 65.9 | 11; 114; 71 | 32; 135; 76 |
| The same, with the disks' memory touched beforehand | 27.5 | 43.6 | 45.0 | 8.5; 58; 22 | 24; 76; 27 |
| Relays that write by the pack, and cheaper listings | 26.0 | 38.8 | 39.8 | 6.5; 51; 19 | 15; 61; 22 |
| Five cores for each server, and the other changes below (5002178d; the VM's host took a few cores) | 18.1 | 26.5 | **27.4** | 6.5; 49; 18 | 14; 54; 19 |

**The target is missed.** The last row changed the benchmark and the product together, so it can't divide the gain between them. Its keyframe also has a ninth of the pieces, to shorten the setup. Its time went like this:

| Until | Seconds | What limits it |
|---|---|---|
| Two stores have every piece | 18.1 | They take in 0.58 GB/s on 2.7 cores each, with their loops under a third busy. Their threads still queued for 30 s. |
| The commit is published | 1.2 | A manifest of 34 MB is made, stored and opened, and two stores vouch for the chain. |
| The link is done | 7.2 | It had carried only 90 MB/s until the commit, and then 1.15 GB/s. A run of a third of this size, whose stores were slower, had carried 3.0 of 3.4 GB by then. |
| The host swaps | 0.9 | |

## Two causes were the test machine's

**Fresh pages cost half of a store's time.** The disks are a tmpfs, and this VM's host supplies a page only when it is first touched. A bare write to the tmpfs took 1.3 to 5.4 s for each GB on a busy VM, and `perf` put two thirds of that in `post_alloc_hook`, where the kernel clears a new page.
No disk has that cost, so the benchmark now touches and frees that memory before its clock starts. `--untouched` gives the first row. **This gained 21 s, and is no gain of the product.** Our other guess, that the stores map a buffer for each piece, was wrong: page faults are under 3% of a store's samples.

**Threads queued while cores were idle.** The stores then took in 0.4 GB/s on two cores each, with their loops a fifth busy. This VM's kernel packs threads onto few cores. On a VM that was 42% idle, a store's threads were ready without a core for 20 s and ran for 5.
Checking its packs took 1.4 processor seconds, and 13.6 s by the clock. A thread gave up the GIL five times for each piece, and could be queued each time that it woke. So the benchmark now gives each node cores of its own, as separate machines would, and prints how long threads queue. `--unpinned` undoes that.

## What the stores changed

| Change | What it gains |
|---|---|
| A listing makes no object for a packed piece, and parses a pack's name once. | Each commit lists the whole chain twice, and a repair lists it every 5 s. That held the GIL for 17% of a store's samples, with only one keyframe and one delta. It was part of the third row, and was not timed alone. |
| A pack is written in one call, and a new piece is not looked for on the disk. | With the hashing of a pack in one call, a thread gives up the GIL twice for each piece in place of five times. It was not timed alone. |
| A store that lags loses the newest packs, not the oldest. | The publisher lets 32 MB run on to a slow third store. It used to cancel the oldest pack, which was the one nearest to being written. A store at about half the others' speed thus finished 32 packs of 178. Its new share was not measured. |

What is left of a store's time is spread evenly. These are shares of `perf`'s samples on a busy VM with AVX-512, before the last two changes.

| Kernel: the tmpfs and waking threads | Signatures and TLS | Python | Kernel: TCP | Copies in libc | BLAKE3 |
|---|---|---|---|---|---|
| 28% | 19% | 20% | 14% | 10% | 8% |

A signature takes 0.18 ms to check, or 4.3 s for a delta. We kept one for each piece, since a relay blames a store that sends it a wrong one.

## After the link kept up with the uploads

One run at 7c4aeee5 on an idle 32-core VM took **19.6 s**, against 27.4 s before [packs were filled from a long queue](relays-by-the-pack.md). Every byte was right, and the delta crossed 1.05 times.
The stores had it after 16.2 s, `publish` returned after 16.6 s, and the link was done after 19.4 s. So the stores' intake of 0.65 GB/s now sets the time. A relay's loop spent 8.2 and 10.3 s, or 0.4 ms for each piece. Each store spent 43 to 48 processor seconds on its five cores, and its threads queued for 25 to 29 s.

## The checks waited for the GIL

We timed each stage of each pack in the stores, on an idle 32-core VM, with a third of the model (`--layers 20 --experts 1`). **A pack's check took 52 to 58 ms by the clock, for 10 ms of processor time.**
Its thread gave up the GIL twice for each piece, for the signature and for the table of sizes, and each return cost about a millisecond. A store holds 12 packs at once, so that wait set its intake.
Each row ran once, so differences of 0.3 s may be noise.

| A third of the model | A check, ms | Stored, s | Swapped, s |
|---|---|---|---|
| As it was | 52 to 58 | 5.6 | 6.4 |
| No check at all, to find the limit | 0 | 3.5 | 5.3 |
| A store reads no table. This would let in a signed piece that is malformed. | 35 to 37 | 4.7 | 5.5 |
| The ranks are kept off the stores' cores | 49 | 5.5 | 6.2 |
| `SCHED_BATCH`, so that a thread that wakes preempts no other | 58 | 5.7 | 6.6 |
| A store holds 256 MB of packs in place of 96 | 50 to 55 | 5.8 | 7.6 |
| The same, and 128 MB may run on to the third store | 80 | 5.6 | 8.0 |
| Three threads check and write. This would leave a real disk only three fsyncs at once. | 23 to 25 | 4.9 | 5.5 |
| Three threads check, and any number write ([the patch](../benchmarks/alternatives/few_checking_threads.patch)) | 76, with the wait for a turn | 5.3 | 6.0 |
| **Kept:** a pack's tables are decompressed in one call | 56 | 5.4 | 6.1 |

The last two rows also count a pack's standing requests in one step, which we kept. That takes a store's loop 37 µs in place of 335.
We had suspected the windows, and were wrong: larger ones only made more threads wait, and made the link lag.

The rest of the wait was for the signatures. `cryptography` has no call for several, and exports no function that C could use. So `net/signatures.py` hands the functions of Python's own OpenSSL to a loop of ten lines in C, which checks a whole pack without the GIL. Relays use it too.
Only its approval counts. If it fails, or this Python hides its OpenSSL, each piece is checked as before, so the errors are the same.

| The whole terabyte, with the two changes above | Stored, s | The link is done | Swapped | Copies |
|---|---|---|---|---|
| And three threads that check | 16.7 | 17.6 | 18.2 | 1.06 |
| **Kept:** and one call for a pack's signatures | 13.3 | 14.7 | **14.9** | 1.05 |

Each ran once on that VM, with the timers of the stages in the stores, and every byte was right. **The 14.9 s are one run of an instrumented build, and are not the figure:** [the final code missed the target](#three-runs-of-the-final-code) on another VM.
A check now takes 22 to 24 ms, and a write 17 to 19 ms for 6 ms of processor time. Each store's threads still queue for 24 to 27 s on its five cores, and a relay's loop is busy for 7.5 to 8.8 s.
Checking one signature for each pack would save a store 4 s more, but it changes what a store vouches for, so we did not build it.

## Three runs of the final code

At 024b7613, [three runs](final-figures.md#one-terabyte) on another idle 32-core VM took 17.33, 17.02 and 15.96 s, and every byte was right. **So the target of 15 s is missed.**
The stores had the delta after 13.2 to 14.7 s. One relay's link trailed them by 2 to 3 s, where the link had ended 1.4 s after them in the run above.
