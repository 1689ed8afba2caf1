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

**Most of a client's start was one import.** `ml_dtypes` 0.7.0 takes 1.17, 1.14 and 1.15 s of a core to import, and 0.6.0 takes 0.009, 0.007 and 0.009, alternately. Every trainer, reader and engine pays that.
`constraints.txt` now names 0.6.0, and the engines' tests keep 0.7.0. It is no cure: one cluster on one core had 20 and 15 violations with 0.7.0, and 33 and 17 with 0.6.0, side by side.

**More patience is no cure either.** A trace on one core showed that up to three in four of a relay's reads are given up during a burst. [A patch](../../benchmarks/alternatives/patient_relays.patch) makes a relay's hedge, and a store's question
to a second store, wait longer after slow answers. That gave 8 and 7 violations, against 20 and 1 without it, so it was left out. The core is 95 to 97% busy over such a run.
In a burst each of a store's questions takes 0.15 to 0.35 s, and a relay's read 1 to 2 s, so two reads can outlast a lease of 4 s. A worker must then refuse.

**One failure in CI is unexplained.** In `test_two_are_replaced_at_new_addresses_with_no_restart_and_no_refusal`, two separate clusters refused at the same moment, and one's etcd logged that it was overloaded.
Nine runs of its cases passed, three at a time on four cores, which is less than CI gives them. In the six that were traced, no read grew older than 3.3 s of the lease's 6.

**Left to try.** All of CI's lanes share one disk, and a stalled `fsync` would hold up every etcd at once. That is a guess: time `fsync` beside a run that fails.
