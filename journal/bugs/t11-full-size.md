# T11, open: at 140 GB a returning worker misses its 90 s

**Measured.** Two real workers with 2.2 GB and TLS shared four cores of a busy EPYC. We restarted one, or paused it for 15 versions, and read its processor time when it served again.
The 90 s allow 0.64 s for each GB on any one thread. Figures are seconds for each GB of weights.

| | Its event loop | All its threads | The loop at 140 GB |
|---|---|---|---|
| A restart, three runs | 2.1 to 2.3 | 6.2 to 6.8 | 290 to 320 s |
| The same with the cuts below, four runs | 1.6 to 1.8 | 5.4 to 6.2 | 225 to 250 s |
| A pause, one run | 1.15 | 4.6 | 160 s |
| The same with the cuts | 1.05 | 4.4 | 150 s |

The simulator gives 213 and 105 s. That is no overestimate, so we left its costs alone. It is not impossible either: a NIC of 25 Gbit/s carries the 95 GB of a snapshot in 30 s.

**Tried.**

- *A cheaper loop.* Frames of 1 MiB, and keeping freed memory as relays do, saved a quarter where 70% is needed. They cost every worker memory and keep no promise, so they were left out.
  What remains has no peak: 31% is Python, and the kernel, copying and decrypting take about 20% each.
- *Receiving on threads.* With the cuts, the worker holds the GIL for 1.0 to 1.2 s for each GB (py-spy), so no number of threads could do with this framing. Nor would a new one have much room, since
  `ssl` takes the GIL for each record of 16 kB. In a prototype three threads did nothing but decrypt from memory. They reached 1.3 to 1.8 GB/s beside a loop that was busy 30% of the time, and 0.9 to 1.1 at 50%.
  A restart needs 1.2. The machine was busy, and four processes reached only 2.0.

**What a fix needs.** Pieces would have to be received and decoded by several processes, or outside Python. We have not built that. And a start allocates both buffers before it fetches anything,
at 0.34 s for each GB on four threads, or 95 s for the two. That would have to go on beside the fetching.

[An added tensor](t11-added-tensor.md) no longer makes versions late.

**Trying to break the reuse of a buffer.** Two kinds of reader died of SIGBUS when a layout shrank, and both are fixed. 238 layouts that grew and shrank, among paused and
killed readers, gave no wrong bit in 546 pins.

**Since then.** The pump and [later changes](../joins.md) brought the projection to about 75 s from two relays, and 110 s from one peer. The simulator still has the costs from before the pump, and gives 214 s.
