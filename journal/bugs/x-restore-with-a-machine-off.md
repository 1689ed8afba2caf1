# Under `run`, `restore` could not work with one machine off

**How it showed.** In an independent test of the operator's tools, two emptied members waited for the third for good.

**Cause.** A new log needed every member's ticket.

**Fix.** With `accept-loss`, a majority of empty members begin it. They can't do so unasked, since the third may have the only log.

**Test.** `test_two_begin_a_new_log_and_the_third_joins_it_but_keeps_the_old_one`.

**Cost.** None.
