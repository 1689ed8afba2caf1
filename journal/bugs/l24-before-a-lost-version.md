# A whole version couldn't be exported once a later one was lost (L24)

`export` and `rollback` failed with the lost version's name. Found by an independent test of the stores.

**Cause.** A version was looked for by walking back from its chain's last. Repair did the same, so such a chain was never copied either.

**Fix.** The walk starts at the nearest version that the log names. If that fails too, a store looks the number up in etcd's history of commits. Repair starts at the last manifest that can be had, and goes on past a lost piece.

**Tests.** `tests/simulation/test_what_must_stay.py`: `test_the_versions_before_a_lost_one_are_repaired_and_exported`.

**Cost.** A new route on the stores, `/committed`.

## In a region, and after a restore

The first fix didn't believe etcd's history from before a restore, and relays didn't pass it on. Repair gave up at a manifest that was lost in the middle of a chain, and `rotate retire` at any. Found by reading.

**Fix.** A store signs its answer, and relays pass it on, for `export` and `worker --version`. Before a restore, a store goes by the publisher's account of the version, or by a later manifest that rests on it (`store/commits.py`).
Both exist only for a confirmed commit. Repair and `retire` share one walk, `surviving_manifests`, which goes round what is lost.

**Tests.** `tests/cluster/test_lost_manifest.py`.

**Cost.** A route on the relays, and a signature in its answer.

**What no fix can tell.** If etcd's history, the publisher's account and the next manifest are all lost, nothing shows that an attempt was committed. The stores would hold just the same if it had failed, and its committed rival were lost.
