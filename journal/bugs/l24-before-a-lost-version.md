# A whole version couldn't be exported once a later one was lost (L24)

`export` and `rollback` failed with the lost version's name. Found by an independent test of the stores.

**Cause.** A version was looked for by walking back from its chain's last. Repair did the same, so such a chain was never copied either.

**Fix.** The walk starts at the nearest version that the log names. If that fails too, a store looks the number up in etcd's history of commits. Repair starts at the last manifest that can be had, and goes on past a lost piece.

**Tests.** `tests/simulation/test_what_must_stay.py`: `test_the_versions_before_a_lost_one_are_repaired_and_exported`.

**Cost.** A new route on the stores, `/committed`.

**Left.** The history from before a restore is not believed, and relays don't pass it on. There, behind a lost manifest, only keeps, keyframes and what comes before them are found.
