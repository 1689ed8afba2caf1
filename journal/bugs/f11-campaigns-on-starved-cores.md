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

**The product was partly at fault.** A store that has no second store's word within 0.15 s asks all of etcd's members for a read and for their metrics. On full cores nearly every read did that, which kept them full.
These are violations in the same campaign, one cluster on one core, four runs side by side at a time:

| | Runs |
|---|---|
| As it was, with reads that overlap | 45, 38, 58, 103, 29, 85 |
| That wait fixed at 1.5 s | 0, 19 |
| So too the hedge among etcd's members, and a relay's among the stores at 2.5 s | 0, 7 |
| **Kept:** the store's two waits are 8 times the median of etcd's last five answers, up to 1 s | 6, 25 |

Fixed waits would slow every failover. The one that we kept costs nothing while etcd answers within 18 ms. Its test is `test_members_that_are_all_slow_are_no_longer_raced`.

**Left to try.** The same for a relay's hedge and a store's question to a second store. And a process needs 1.7 s of a core to start, which is when the refusals come.
