# T30: reads of the head are too slow on a full link (open)

**How it showed.** With no fault, workers said during a dense delta that no relay was answering, which breaks D14. Found by testers of the core and of the link.
These runs had a link of 1.8 Mbit/s, whose queue holds 0.43 s, and a delta of 18%.

| Lease | Answers of three workers' `/status` that said stale | One worker's rollouts that were refused |
|---|---|---|
| 15 s, with two small versions behind the dense one | 23 and 30 | 0 of 57, and 0 of 51 |
| 1 s | 222 and 236 | 59 of 85, and 70 of 89 |

**Cause.** A read waits in the link's queue behind the pieces, and a worker's question first waits for the read that is under way. So it can take over a second.
A worker that is 3 behind needs such a read for every answer. A rollout waits for it, but `/status` and `/readyz` give up after 0.8 s, as health checks commonly do after one.
A short lease runs out between two reads, as in [T8](t8-short-lease.md). Under a lease of 2 s, two dense deltas drew 17 stale answers with that queue, and one with a queue of 0.17 s.

**Not fixed, and not tried.** Overlapping the reads should halve the wait, and costs more requests on the link. Saying "ready" without the read would break B11.

**Test.** `a_full_link_makes_reads_of_the_head_too_slow.py` is expected to fail, with and without `--short-lease`.
