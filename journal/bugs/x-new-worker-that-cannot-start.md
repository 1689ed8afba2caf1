# `status` was OK while every new worker crashed at its start

**How it showed.** An independent test of the operator's tools gave a first deployment a typo in an engine's option. `wait` settled, and `status` said OK.

**Cause.** `run` announces each start of a worker to its relays, but they dropped that for a name that they had never heard.

**Fix.** Such an announcement makes a row.

**Test.** `test_a_new_worker_that_cannot_start_is_missed_until_it_is_stopped_for_good`.

**Cost.** If `run` gives up on a new worker, `status` shows it until it starts or is forgotten.
