# One call for a piece, and one trip to memory for a chunk

**The problem.** For a host that holds 140 GB, a worker's two passes took 9.8 s on 16 Zen 3 threads in C, and 19.3 s from Python. Memory allows 3.9 s: one streamed copy and one read.
Python also made several objects for each chunk, so a model of 140,000 small tensors was slow whatever its size.

## The roofline

Spikes measured these on an idle 32-core Zen 3 VM, in GB/s.

| Threads | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| Reading | 17 | 80 | 97 | 107 |
| Copying, streamed past the caches | 13 | 52 | 56 | 57 |
| Copying with plain stores | 9.5 | 30 | 36 | 38 |
| BLAKE3 | 3.2 | 25 | 40 | 72 |
| XXH3-128 | 17 | 75 | 89 | 102 |
| POLYVAL's multiplications | 11 | 64 | 98 | 101 |
| NH, four passes | 17 | 77 | 92 | 110 |

## The design

- **Tables.** One call takes arrays of places, and returns arrays (`codec/tables.py`). It looks only at the buffers that its rows name, and checks every bound before it writes.
- **The worker** makes 16 or 32 KiB at a time in its scratch, hashes and checks them there, and streams them out. It hashes what it sends, so only the pass after the commit can see a lost store, a
  stray write or rot. That pass stays, and verifies the check.
- **The check is NH** under a key that each process draws. It runs as fast as reading, needs only 32-bit products, and has a proof, which XXH3 lacks. Multiply-shift hashing joins its blocks into 16 bytes,
  and it misses a change with a chance of 2^-126.
- **The publisher works in place.** It sets 4 KiB of the base aside, copies the new bytes over them, checks both on the way, and compares them. So its base needs no spare chunks. It computes only half of the
  check, which misses with 2^-63. The old checksum had lanes of 32 bits, and no proof.

| Not built | What the spikes showed | Why not |
|---|---|---|
| The trainer's NH in place of the worker's BLAKE3 | 36.9 GB/s on 16 threads, against 24.5 | A worker would no longer compute the hash that it vouches for |
| Patching one buffer in place | At most 12% quicker | The buffer is a mixture meanwhile, and no good copy is left |
| A publisher that writes only changed cache lines | 12 to 23% slower on one core | At 3% changed, 57% of the lines change |

**Fusing gains nothing on one core.** With AVX2 the passes took 2.06 and 1.53 s for 2.8 GB before, and about 1.99 and 1.57 after, on slightly denser data. The check costs what streaming saves.
Streaming gains once memory is the limit: in the spikes, 35.9 GB/s against 23.7 on 32 threads. The check makes the second pass four times as quick on one core, 0.18 s against 0.72.
[Bundles](bundles.md) made the first pass quicker.

## Why threads seemed to get half the speed

We had blamed the GIL, and **that guess was wrong: processes are no quicker than threads.** These are the worker's first pass on one idle Zen 3 VM, in GB/s, as medians of three on 6 GB.
The old code ran on the real trace at 3.8% changed, and the new on `synth` at 3%.

| | 16 at once | 32 |
|---|---|---|
| 6cb05e6, a new pool for each run, as the first measurement had | 17.0 | 19.9 |
| 6cb05e6, a warm pool with one queue | 19.3 | 20.6 |
| 6cb05e6, threads with equal shares | 15.3 | 20.8 |
| 6cb05e6, processes with equal shares | 14.2 | 19.3 |
| Tables, threads with equal shares | 15.4 | 26.5 |
| Tables, processes with equal shares | 16.1 | 24.8 |

The first measurement's 9.8 and 10.8 did not come back. Its host had kept its cores waiting, and it timed the start of its threads, which costs 12% on 16. A warm pool gets 87% of what C got on another VM.

With equal shares the slowest core sets the time, and here that ran at half the speed of a lone one. We think that some of a VM's cores are two threads of one real core, but did not show it. So work must come from a queue.
With equal shares both passes would take 12.0 s for 140 GB on 16 threads, and 7.5 s on 32.
From a queue, on another VM with 8 GB, they ran at 20.2 and 70 GB/s on 16 threads, which is **8.95 s and misses the goal of 8**. On 32 it was 7.4 s. A first run there gave no figure within our limit of 35 s.
Sixteen threads get 11 times the speed of one, and we don't know what holds them back. The output was in pages of 4 KiB.

## What an independent try found

Nothing in the kernel. Under AddressSanitizer and UndefinedBehaviorSanitizer, with the instructions drawn anew for each call, it coded 22,000 chunks of every dtype at odd sizes and alignments, decoded 88,000 chains,
most of them damaged, and was given 76,000 tables with odd rows. Every hash was the library's, the three sets of instructions agreed, and a refused chain wrote nothing.
