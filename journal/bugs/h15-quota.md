# H15: under a quota, a compaction was begun and deleted for ever

**How it showed.** Left open in the journal, and found again by the review of weakened promises. A keyframe was computed until a write met the quota, deleted, and begun again.

**Cause.** A reservation went by `statvfs`, which doesn't show a user's quota.

**Fix.** After such a refusal, a node begins a keyframe only once it has allocated a file of that size, which it deletes at once. So it also notices when the quota is raised.

**Tests.** `test_a_keyframe_that_has_run_into_a_quota_is_not_begun_again` and `test_it_is_begun_again_once_the_quota_has_room_for_all_of_it`. Both fake the error: it was not run under a real quota.

**Cost.** One allocation for each try, about once a second while the room lacks. A file system without `fallocate` writes a byte to each block instead. Not measured.

**Trying to break it.** A tester read it and saw no fault. Nobody has run it under a real quota.
