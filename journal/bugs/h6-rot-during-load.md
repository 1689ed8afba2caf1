# H6: rot during an engine's load deadlocked the worker

**How it showed.** A version was built while the engine loaded the one before, and then rotted. The worker stayed "damaged in memory: repairing it;
draining a pin" for good. Found by the review of the worker.

**Cause.** A repair needs the standby buffer, and nothing revokes the engine's pins. An engine that maps its buffer let go only once a newer version had
been approved, and a damaged one never is. The pin on a version that was approved but not yet loaded did the same, with any engine.

**Fix.** While the active buffer is damaged, neither pin stays. The engine drains its requests and lets go, and an approval is withdrawn. The repaired
version is then checked and loaded as usual.

**Tests.** `test_rot_that_is_found_during_a_load_is_repaired` and `test_rot_is_repaired_although_an_older_version_waits_for_the_engine`.

**Cost.** None: the worker refuses new requests during a repair anyway.

**Trying to break it.** With 88 flips during engines' faults, every worker recovered.
