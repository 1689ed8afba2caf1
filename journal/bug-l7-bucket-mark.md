# L7: `publish` returned before the bucket had its mark

**How it showed.** The bucket stopped taking uploads just before a commit. `publish` returned, the stores' disks were lost, etcd went back, and
the number was used again. Found by the review of durability.

**Cause.** Only a loop in the background wrote the mark.

**Fix.** A store confirms a commit to the publisher ([L1](bug-l1-lost-commit.md)) only once the bucket has its mark.

At first the workers waited for that too. A tester killed the bucket just before a commit, and no worker could then start or catch up. So two stores' disks are
enough for them. A worker also names the last *confirmed* version when it asks its relay, so it catches up that far beside an unconfirmed head.

**Tests.** `test_publish_does_not_return_until_the_bucket_has_its_mark` and `test_a_worker_catches_up_to_the_last_confirmed_head`.

**Cost.** A listing, a GET and a PUT between the commit and the return of `publish`. It was not measured. If the bucket fails just then, `publish` raises `Uncertain`, and
the version is served.

**Trying to break it.** `publish` never returned without the mark. But a bucket's outage then kept workers from starting, which is
now fixed.

## The number of a version that has no mark

**How it showed.** After such an `Uncertain`, etcd went back and every store lost its disk. The next `publish` gave the served number to other weights.

**Fix.** The attempt itself is in the bucket before its commit. So an empty store that finds another empty one lists the bucket, and refuses a log that lacks
an attempt which could still commit by the newest mark. `restore` skips that number, and commits the attempt if it is whole. A store leaves no mark until it has
caught up, or a new fence in the old log could explain the attempt away.

**Tests.** `test_a_number_that_was_served_while_the_bucket_took_no_mark_is_not_used_again` and
`test_new_stores_are_not_held_up_by_an_attempt_that_is_known_to_have_failed`.

**Cost.** If two stores lose their disks between an attempt's last upload and its commit, and it never commits, the cluster waits for a `restore` though etcd is
sound. The two cases look alike. The fault campaign runs one then, and only if it killed the trainer in mid-publish.

**Trying to break it.** It is still open if two stores come back with old disks, or one does and another had lagged. They take themselves for witnesses, and need no third. To look in
the bucket at every start would stop a restarted store during the bucket's outage, and demand a `restore` whenever a trainer had died before its commit. That was not tried.
