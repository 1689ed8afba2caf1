# `status` counted empty stores as copies before a restore

**How it showed.** With two servers emptied and the log lost, it said "copies 3". Found by an independent test of the operator's tools.

**Cause.** Only versions known to be 5 s old were counted, and no store had read the log since its start.

**Fix.** A version that no store has timed counts as old.

**Tests.** `test_empty_stores_are_no_copies_though_no_store_has_read_the_log`.

**Cost.** None.
