# A peer that left tripped an "unexpected error" in a relay

**How it showed.** A relay logged `ValueError('negative file descriptor')` with a traceback, now and then, when a worker or a sibling left. Found by a tester of random faults.

**Cause.** At each tick a relay asks the kernel what each connection has delivered. For one that has just closed, uvloop raises ValueError, and only OSError was expected.

**Fix.** Both are expected, there and in `reset_on_close`.

**Test.** `test_a_connection_that_has_just_closed_can_still_be_counted_and_reset`.

**Cost.** None.

**Trying to break it.** Nobody has.
