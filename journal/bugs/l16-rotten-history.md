# L16: a store that restarted before its scrub lost a rotten history

**How it showed.** The file `history` holds what `weightrelay log` tells of each publish. The scrub writes a rotten one again from memory,
but a store that started with one began an empty history. So did a replaced store, and after all three had been replaced nothing was
left. Found by reading, in the review of weakened promises, and proven by the test.

**Cause.** The trainer tells every store, and no store ever asked another.

**Fix.** After each start a store takes what it lacks from each of the others, once, and asks again until each has answered.

**Test.** `test_a_store_that_starts_with_a_rotten_history_copies_the_others`.

**Cost.** Two small requests at a store's start, and one every 5 s to a store that has been down since then.

**Trying to break it.** The history survived the replacement of all three stores in turn.
