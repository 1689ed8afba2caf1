# A worker that stopped while its relay was frozen was later shown as not answering

Found by a tester of the operator's tools.

**How it showed.** The worker said goodbye to its other relay. Once the frozen one woke, `status` exited with 1 for a healthy fleet.

**Cause.** On waking, the relay ended the question that it had held, and counted that as hearing from the worker. Its old row then passed for newer than the goodbye.

**Fix.** A question whose asker has hung up is no sign of life. Test: `test_a_relay_that_wakes_to_find_a_worker_gone_has_not_just_heard_from_it`.

**Cost.** A killed worker's silence counts from its last answered question, which is up to one read of the head earlier.

**Trying to break it.** A tester stopped the worker within a second of the freeze, and it was again shown as not answering. The other relay had only a copy of its row, and dated the goodbye 6 s back so as to
report it at once. A goodbye now has its true time, is reported at any age, and wins a tie with a silent row (`test_a_goodbye_outweighs_the_row_of_a_relay_that_froze_just_before`). That has no known cost.
