# The publisher's pass on one core

**The problem.** The stand-in's trainer has one core, and coded 2.8 GB in 2.1 s. The target for the whole time-to-fleet is 2.3 s.

**The roofline** is the kernel's fused pass, which copies, checks, hashes and codes. On that machine, a Zen 3 with AVX2, it takes [1.53 s](bundles.md#what-each-change-gained).
The 3 to 4 GB/s that we had quoted are for coding without the hash and the copy, or for AVX-512. So 0.55 s could be gained outside the kernel, and no more.

## Where the rest went

A throwaway program published 1.4 GB in 83 pieces from one core of **a busy machine** with AVX-512, and read each thread's processor time.
The number of pieces hardly depends on the model's size, so neither does most of this cost.

| Milliseconds for a version | The kernel | The rest of its thread | The event loop | The pump | The rest, as a share of the kernel |
|---|---|---|---|---|---|
| A pack for each piece: 84 packs | 810 to 1,000 | 40 to 50 | 254 to 304 | 145 to 239 | 51 to 60% |
| **Pieces wait up to 56 ms for each other: 23 packs** | 680 to 780 | 40 to 50 | 147 to 210 | 75 to 118 | 38 to 49% |

A pack is four messages with each of three stores. Each message wakes the loop and the pump on the one core, whose caches the kernel has just emptied.
A piece came every 10 to 20 ms, and a pack closed after 2 ms, so each piece travelled alone. Hashing, signing and encrypting the pieces are together a twentieth of the kernel's time.

## The choice

While a rank codes a delta, a pack stays open for 4% of the time that its share takes at 2 GB/s a thread, and for 60 ms at most. The last pack goes at once.
A model of under 100 MB for each thread waits no longer than before. The cost is that the fleet gets each earlier piece up to 60 ms later, which matters only where a worker is slower than the trainer.

We did not build an upload without the store's `Room` message, which would halve the messages. A frozen store would then be sent packs, and a store's memory would grow with the number of ranks.

## On an idle machine

One run of `benchmarks.fleet --profile standin` on an idle 32-core VM with AVX2 then ended its coding after a median of 2.04 s, and published after 2.11 s. The kernel's thread took 1.73 s, and all the others 0.32 s.
The 2.1 s above are from another VM, so **this does not show a gain in time**. The time-to-fleet was 2.79, 3.54 and 3.90 s, nearly all of the rest being the slowest worker's build.
The kernel is 85% of the trainer's time, and its hash is half of the kernel. With one such core, 2.3 s would leave the worker a quarter of a second after its last piece.
