# After a move from a bucket, two critical alerts fired for good

Found by a tester of the operator's tools.

**How it showed.** `status` found the fleet healthy, while the monitor raised `VersionUnsafe` and `CannotPublish`, and asked for the stores to be restarted.

**Cause.** The monitor read `[bucket]` only at its start.

**Fix.** It follows that table as it does the members. Test: `test_the_monitor_follows_a_move_to_a_bucket_and_a_store_does_not`.

**Cost.** From the edit of its file until the stores have been restarted, the monitor reports them as `status` does.

**Trying to break it.** A second tester read the fix and ran the finder's script, which passes.
