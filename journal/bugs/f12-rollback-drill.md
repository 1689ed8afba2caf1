# F12 (J68): the drill of a rollback failed on slow cores

**How it showed.** `test_a_lost_log_is_restored_and_then_a_bad_policy_rolled_back` had failed now and then. On crowded cores it did again: "there is no version 6: choose one that is kept (17 to 32)".

**Cause.** The test's. It chose the good version, and then ran the manual's commands for a fleet that falls behind, while the trainer went on. The stores had rightly released that version by then.

**Fix.** It chooses the good version after those commands. Its assertions and its load are the same.

**Cost.** None.
