# `status` and the alerts missed five troubles

Found by a tester of the operator's tools.

- A worker that was cut off before its first version stayed `starting`, so `status` said "OK" for ever. It is now `stale`.
  Test: `test_a_worker_that_is_cut_off_before_its_first_version_says_so`.
- With the bucket lost, nothing could be published, and no critical alert fired. `CannotPublish` now goes by the new gauge `fleet_able_stores`,
  so **the rules need the new monitor**. Test: `test_a_store_is_able_to_take_a_version_only_if_…`.
- With etcd at its quota every publish raised, and `status` said "OK". Stores now ask each member for its alarms.
  Test: `test_an_etcd_that_takes_no_write_…`.
- After an edit of the bucket's URL, `status` and `wait` vouched for the new bucket, though the stores used the old until they were restarted.
  Stores now say which they use. Test: `test_no_store_vouches_for_a_bucket_that_it_does_not_use`.
- A restarted store said that it held every older version until it had looked, so `wait` could return early. That was a lead from a tester of the core.
  Test: `test_a_restarted_store_claims_no_older_version_…`.

**Trying to break it.** An edit of the bucket's `endpoint` alone went unseen, and older stores, which don't say, were taken to use none, which stopped an upgrade.
Both are fixed. A worker that never reaches a relay stays `starting`: `status` calls it late, and only a warning fires.
