# A failing worker that was stopped for good blocked every `wait`

**How it showed.** An independent test of the operator's tools sent SIGTERM to a `run` whose worker kept failing to start. `wait` and `status` then failed until `forget`.

**Cause.** `run` announced each start, and only a worker that is up says goodbye.

**Fix.** `run` says it for one that is not up, unless the signal asks for a restart.

**Test.** The second half of `test_a_new_worker_that_cannot_start_is_missed_until_it_is_stopped_for_good`.

**Cost.** Such a stop takes up to 5 s longer if a relay is frozen.
