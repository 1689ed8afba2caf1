# `Fenced` named nobody if one process had opened both publishers (J17)

The error lacked its usual "fenced off by". Found by a first user's try.

**Cause.** Two records of one process in one second are equal, so the second was taken for the first's own retry.

**Fix.** If no later holder follows, that record is named.

**Test.** `test_a_second_publisher_of_the_same_process_is_named`.

**Cost.** None.
