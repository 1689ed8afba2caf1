# A relay that had been frozen warned of its socket buffers (J16)

An audit saw that once, on a link of 8 Mbit/s.

**Cause.** A relay that doesn't read fills a buffer of any size, and a store then reports a full window.

**Fix.** A first fix ignored that report for 15 s after a pause. But a store judges only as it sends, which may be a step later. So each store's first report after a pause is ignored too.

**Test.** `test_a_pause_that_a_store_tells_of_a_step_later_is_not_blamed_on_the_buffers`.

**Cost.** After a pause, a true warning comes one report later.
