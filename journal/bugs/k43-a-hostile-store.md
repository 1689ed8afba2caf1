# K43: one hostile store, or etcd, can lie about the head (open)

**Found by** a review of the documents, and proved for a store by the two tests below, which are expected to fail.

## The latest attempt

[A patch](../../benchmarks/alternatives/hostile_nodes.patch) makes both tests pass.

- The trainer signs each commit, and gives that signature away only in the transaction. Relays and workers refuse a head without it. The top bit of an attempt's nonce, which no release has set, says that one is needed, so old logs still open.
- Every store tells the relays of each confirmed commit, with that signature, on their subscriptions. A relay refuses a read that falls short of one. It waits for no store.

It changes the log's record, and was not merged, since time ran out before `tests/cluster` and `tests/deploy` had run. The simulation passed but for one test of a slow relay, which failed for seven seeds of nine without it too. Its bytes on the link were not measured.
With it, a store could still pass a failed attempt off as a version before the head.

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
