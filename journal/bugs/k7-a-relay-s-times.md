# `log` and `explain` left out a relay's workers (K7)

Found by a review of the known issues. For a relay that was down there was a footnote. For one that had lost its disk there was nothing, and too short a time passed for the fleet's.

**Cause.** A relay that had no account of a version was taken to have had no workers.

**Fix, in part.** Such a version's time and count get a `+`, and its `unheard` names the relay. The figures are now true, but the times are still lost.

**Test.** `test_the_log_says_that_it_lacks_the_workers_of_a_relay_that_lost_its_disk`.

**Cost.** A version that was published while a relay was down keeps its `+`, though that relay had no workers. It looks just like one whose account was lost.

**An attempt at the rest** is in [a patch](../../benchmarks/alternatives/history_copies.patch). Relays copy each other's finished accounts, and the commands ask for the copy. Its test passed on real processes.
But its requests moved the simulation's random delays, and two scenarios then had late versions: `test_the_first_dense_delta_is_in_time_however_slow_the_relay_has_turned[0.8]` took 35 s, and
`test_a_new_worker_finishes_its_copy_while_a_long_version_crosses[True]` was 13 s beyond the ideal, where 10 are allowed. We suspect that other delays merely bring out what is there, but did not trace it, so the copies were left out.
