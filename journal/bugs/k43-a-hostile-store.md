# K43: one hostile store, or etcd, can lie about the head (open)

**Found by** a review of the documents, and proved for a store by the two tests below, which are expected to fail.

## The latest attempt

[A patch](../../benchmarks/alternatives/hostile_nodes.patch) makes both tests pass.

- The trainer signs each commit, and gives that signature away only in the transaction. Relays and workers refuse a head without it. The top bit of an attempt's nonce, which no release has set, says that one is needed, so old logs still open.
- Every store tells the relays of each confirmed commit, with that signature, on their subscriptions. A relay refuses a read that falls short of one. It waits for no store.

It raises the log's format to 6 and the protocol to 4, and has its rows for the manual and `CHANGELOG.md`. **It was not merged,** since it changes the core and its tests did not finish. Those of real clusters ran on overloaded cores, until the disk filled.

| Tests | How far they got |
|---|---|
| Stored clusters | Those of e7a5425, 6cb05e6, 2edaa188 and 1b157338 opened and went on. The last archive is not in the patch: `tests/cluster/stored/make.py --held` makes it. |
| `tests/cluster`, `tests/security` | 262 of 608 passed, and 9 failed as expected. Three failed before the disk filled. The rest failed after that, or never ran. |
| `tests/deploy`, `tests/fuzz` | 232 of 276 passed. Three failed before the disk filled. |
| `tests/simulation` | All passed: 389, and 11 expected failures. |
| The fault drills | With seed 1, 62 of the 78 faults were struck on two clusters, with no violation. The crowd's cluster was interrupted at its start. Those with an engine, a bucket, replicas or FP8 never ran. |

Starved cores may explain those six, but that was not shown. Look at them first:

- `test_a_lone_piece_crosses_a_slow_link_once` (1.15 copies, where 1.1 are allowed) and `test_too_few_stores_fail_the_publish_and_lose_nothing`. Each passed once on a second run.
- `test_every_key_is_replaced_without_one_refusal_…` and `test_an_upgrade_stops_only_one_worker_at_a_time`, whose workers were cut off from their relays for 6 s.
- `test_a_lost_log_is_restored_and_then_a_bad_policy_rolled_back` and `test_it_installs_from_a_git_url`, which each timed out.

**What it costs a publish.** Each run has 12 small deltas of a 1 MB tensor, one every 1.5 s, to one region with two relays, on four shared cores. Old and new alternated.

| | Without it | With it |
|---|---|---|
| A run's median publish | 72, 77, 80 ms | 76, 77, 103 ms |
| The link's bytes for a version, both ways | 7,788, 7,999, 7,683 | 8,865, 8,639, 8,604 |

**What it leaves open,** by reading but for the first, which has an expected failure in the patch.

- A store can still pass a failed attempt off as a version before the head, to an eval or an export. Keeps and keyframes would need signatures too.
- The signed statement names neither the cluster nor the log. So one store can replay a later commit of another log that had the same keys, and a relay then refuses the true head until it restarts.
- After `retire --force` has dropped the key of a lost head, a node that starts refuses the log until that head is over three versions old.

The patch applies to 45023e3c. `LogState` has since gained a field, which its `head_signature` must follow.

An earlier form of the patch, which 1b157338 has, raised neither number, and also restarted etcd's members unsafely. Don't apply that one.

## An old head

**Cause.** A relay reads from one store for as long as that answers, and a worker takes one store's signature (`test_one_store_cannot_keep_workers_on_an_old_version`).

**Built, and not kept.** Every two thirds of a lease, the relay also read the head from its next store that answered, and took a later one. `check_follows` then refuses the liar's answers, and the reads move on.
That took a dozen lines, and the test passed with it. It adds an eighth to the reads over each link, and redraws the whole simulation's chances. Its first 70 tests had passed when time ran out, and the tests of the link's bytes had not run.

**Impossible** if the liar is the only store in the relay's reach. That looks just like an honest store beside an idle trainer, where the worker must serve (D14).

## A version that was never committed

**Cause.** The trainer signs an attempt before its commit, and only a store says that it was committed (`test_one_store_cannot_activate_an_attempt_that_was_never_committed`).

| Judged on paper | Why not |
|---|---|
| Two stores' signatures | Stores may write to etcd, so a hostile one can really commit the attempt, and the others would then sign it. |
| The manifest has the hash of a secret, which the trainer gives only in its commit | It would stop a store. It changes the formats of the manifest and of the log. |

**Impossible** against etcd itself, which alone decides whether a commit happened, and may tell the trainer one thing and every store another.
