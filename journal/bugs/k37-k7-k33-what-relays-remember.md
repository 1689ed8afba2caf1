# Relays forgot goodbyes, and workers that fell far behind (K37, K7, K33)

Found by a review of the known issues.

**K37.** A relay that was away during a goodbye listed that worker as unreachable, if the other had restarted. Goodbyes were not saved. They now are, and each saved row has the wall clock's time at which it was heard. Letting a saved goodbye always win would hide a worker that had come back since. The relays' clocks must be closer than a worker's goodbye is to its joining.

**K7.** `log` and `explain` left out a worker that was over 64 versions behind, since only those stayed open. All 1,000 of the history now do.

What a relay's lost disk took with it is mended for [silent workers](k33-silent-workers-forgotten.md) and in part for [their times](k7-a-relay-s-times.md).

**Tests.** `test_a_goodbye_outlasts_the_restart_of_the_only_relay_that_heard_it`, `test_a_saved_goodbye_hides_no_worker_that_has_come_back_since`, `test_a_worker_that_fell_over_64_behind_counts_in_the_versions_that_it_missed`.

**Cost.** A relay looks at up to 1,000 versions for each worker's new one. Not measured. An older file of workers is read as it is.
