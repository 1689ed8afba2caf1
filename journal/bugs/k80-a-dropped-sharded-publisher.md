# A sharded publisher that was dropped logged an unexpected error (K80)

It said "asynchronous generator is already running". A test saw it once, and it came each time that garbage was collected by hand.

**Cause.** A rank listens within nested generators. The collector closed them all at once.

**Fix.** The loop's thread holds a sharded publisher's resources, and closes them in order once the publisher is collected.

**Test.** `test_ranks_that_are_dropped_unclosed_close_in_order`.

**Cost.** None.
