# A relay could take up a store's room with one request

Found by the review of security.

**How it showed.** A relay's `GET /pieces/…/k0` for any recent version set a whole keyframe's room aside on a store, which delayed compaction on a tight disk.

**Cause.** The route gets a piece that it lacks, and room for a keyframe is reserved before anyone looks whether it can be had.

**Fix.** A relay is given such a piece only if it is held. Honest ones subscribe, and never ask this way.

**Test.** `test_a_relay_that_asks_for_keyframes_takes_none_of_a_store_s_room`.

**Cost.** None.

**Trying to break it.** A tester only read the fix, and found nothing.
