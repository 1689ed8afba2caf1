# K38: `status` warned of a compaction that had room

**How it showed.** At just the promised room, it said that a compaction needed more. It was among the known issues.

**Cause.** The report demanded 5% of headroom, which a store's compaction doesn't.

**Fix.** The report counts as the compaction does.

**Tests.** `test_no_shortfall_is_reported_for_a_compaction_that_just_fits`.

**Cost.** None.
