# A worker judged the first version by its own longer lease

Found by a tester of the core.

**How it showed.** Nodes had a lease of 60 s, and the trainer one of 15. The relays died just as version 1 arrived, and the worker gave pins on it while the head went to 7.

**Cause.** An empty log has no lease, so a read of it had the worker's own. Version 1 came by a notification, which took that read's time, and its lease too.

**Fix.** When two reads are merged, the lease is no longer than that of the one with the higher head.

**Test.** `test_the_first_version_is_judged_by_its_publisher_s_lease_and_not_the_empty_log_s`.

**Cost.** None.

**Trying to break it.** In five runs with the trainer's lease at 15 or 3 s, the worker was at most 2 behind.
