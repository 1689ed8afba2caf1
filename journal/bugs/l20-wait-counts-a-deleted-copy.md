# `wait` counted a kept version that a store had deleted (L20)

A small store deleted its keeps to make room, and went on reporting the oldest. `wait` returned with one real copy. Found by an independent test of the stores.

**Cause.** The deletion didn't touch what the store reports. The next repair would have, but it ended at the first keep that had no room.

**Fix.** A store disclaims what it is about to delete. Each pass of the repair then goes through the head, every keep and every older chain, whichever of them fail, and finds out anew which are whole.
A finding that overlaps a deletion doesn't count.

**Tests.** `tests/simulation/test_what_must_stay.py`: `test_a_store_that_has_left_keeps_to_the_others_claims_only_those_that_it_holds`.

**Cost.** Older versions are copied one version at a time. That was not timed.
