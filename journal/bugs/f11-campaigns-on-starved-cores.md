# F11: the fault campaigns refuse on starved cores

Found by CI, and listed by a review of the journal. **Narrowed, and still open.**

**How it shows.** Workers say that they are cut off, under the campaigns' lease of 4 s, even before any fault. The short campaign with `--lasting`, at 2edaa188, on a busy machine:

| Three clusters on | Violations | Longest that a worker was seen cut off |
|---|---|---|
| 3 cores | 294 | 10 s |
| 2 cores | 922 | 28 s |

**Cause.** A cluster is 20 processes, and needs about 0.9 of a core there. A read of the head passes through five of them, and a lease must outlast two reads.
Once the cores are full, each hop waits its turn behind all the others. The first refusals came while the engines' servers were starting, which took a quarter of the cores.

**What was changed.** Two needless costs of each start, and no limit, seed or workload:

- Under `PYTHONDONTWRITEBYTECODE`, which containers often set, each process compiled the package again. `make` no longer passes it on. `weightrelay --version` took 3.0, 2.2 and 2.6 s of a core before,
  and 1.9, 1.7 and 2.4 s after, alternately.
- The campaign's clients no longer start a pool of BLAS threads. That was not timed by itself.

**What failed.** We guessed that hedging prolongs it: when every store is slow, a relay asks all three, and each of those asks all of etcd. So relays and stores were made to wait for twice their last answer's time before hedging.
One cluster on one core had 18, 32 and 3 violations without that, and 12, 4 and 12 with it, side by side. That is no cure, and it would slow a failover, so it was left out. Both had the two changes above.

**Reads that overlap** ([T8](t8-short-lease.md)) are no cure either. One cluster on one core had 40 and 28 violations without them, and 45 and 38 with them, side by side.
While a worker and its server were starting, no store answered a read within 3 s.
