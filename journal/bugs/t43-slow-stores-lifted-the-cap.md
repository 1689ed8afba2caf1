# T43: slow stores lifted the link's cap

**Found by** the run of 141 GB ([pacing](../pacing.md#at-full-size)), where such deltas were sent 1.1 to 1.3 times.

**Cause.** A cap was put on trial after pieces had been awaited for 5 s, whatever they were waiting for.

**Fix.** A tick counts towards a trial only if the stores that owe pieces have lately sent at least 0.6 of their caps.

**Test.** `test_slow_stores_do_not_lift_the_cap`, which was expected to fail. The run at full size has not been repeated.

**Still open.** A delta that needs over 5 s at the full pace still causes a trial, since a right cap and a low one look alike until one is lifted.
The first delta is still unpaced. `test_a_first_delta_loses_little_on_a_slower_link_too` and `test_a_slow_trainer_is_not_taken_for_a_slow_link` give `Pacing` the same steady rate with no loss, and want opposite answers.
So a fix needs another signal, such as the round trip's growth, or a pace that is remembered on disk. Neither was tried.

`test_a_long_delta_does_not_lift_a_cap_that_is_right` has the needless trial as an expected failure.
