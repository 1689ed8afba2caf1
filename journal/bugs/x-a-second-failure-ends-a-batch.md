# A long rollout's second failure ended its batch

**Found by** an independent test of the clients.

**How it showed.** A rollout failed once, ran soundly on another worker for `patience_s`, and failed again. `Workers` raised `Unavailable` at once, beside a ready worker.

**Cause.** The time that it spent generating counted against the patience.

**Fix.** A run between two failures counts for at most a tenth of it. Not counting it at all would try for ever a rollout that always fails late.

**Test.** `test_a_long_run_between_two_failures_leaves_some_patience`.

**Cost.** Such a hopeless rollout is now run about a dozen times.
