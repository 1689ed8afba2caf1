# One stuck worker kept the alert for slow versions from firing

Found by a tester of the operator's tools.

**How it showed.** One worker's engine failed for good, and every later version took 32 s elsewhere. The gauge of time-to-fleet kept its old value, so `VersionsSlow` never fired.

**Cause.** The gauge gave the last version that every connected worker had served.

**Fix.** It no longer waits for stale workers, which have their own alerts. `log` still says that those versions are spreading, as they are.

**Test.** `test_a_worker_that_is_stuck_does_not_hide_how_slow_the_others_are`.

**Cost.** Relays report only how many workers they wait for. So a stale one that joined after the commit may stand in for a slow one, and the gauge is then too low until that has served.

**Trying to break it.** A second tester read the fix and ran the finder's script, which passes.
