# T30: reads of the head are too slow on a full link (open under a short lease)

**How it showed.** With no fault, workers said during a dense delta that no relay was answering, which breaks D14. Found by testers of the core and of the link.
These runs had a link of 1.8 Mbit/s, whose queue holds 0.43 s, and a delta of 18%.

| Lease | Answers of three workers' `/status` that said stale | One worker's rollouts that were refused |
|---|---|---|
| 15 s, with two small versions behind the dense one | 23 and 30 | 0 of 57, and 0 of 51 |
| 1 s | 222 and 236 | 59 of 85, and 70 of 89 |

**Cause.** A read waits in the link's queue behind the pieces, and a worker's question first waits for the read that is under way. So it can take over a second.
A worker that is 3 behind needs such a read for every answer. A rollout waits for it, but `/status` and `/readyz` give up after 0.8 s, as health checks commonly do after one.
A short lease runs out between two reads, as in [T8](t8-short-lease.md). Under a lease of 2 s, two dense deltas drew 17 stale answers with that queue, and one with a queue of 0.17 s.

**Overlapping the reads** ([T8](t8-short-lease.md)) did not help here. Side by side, before and after, it gave 9 and 11 stale answers with the default lease. Under a lease of 1 s, 16 and 38 rollouts were refused before, and 28, 36 and 63 after.
A relay's reads took 0.5 to 0.7 s while the link was full, so that lease would need about seven of them out at once. We have not tried that, or a shorter queue.

**Fix, for the default lease.** `/status` and `/readyz` wait 3 s for the read, as long as a relay does. Two runs then had no stale answer. A health check that gives up sooner sees what it saw before.
The cost is that a worker that is behind and has lost its relays takes 3 s to say so, until its lease has run out.

**Test.** `a_full_link_makes_reads_of_the_head_too_slow.py`. With `--short-lease` it is expected to fail.
