# L7: `publish` returned before the bucket had its mark

**How it showed.** The bucket stopped taking uploads just before a commit. `publish` returned, the stores' disks were lost, etcd went back, and
the number was used again. Found by the review of durability.

**Cause.** Only a loop in the background wrote the mark.

**Fix.** A store confirms a commit to the publisher ([L1](bug-l1-lost-commit.md)) only once the bucket has its mark.

At first the workers waited for that too. A tester killed the bucket just before a commit, and no worker could then start or catch up. So two stores' disks are
enough for them. A worker also names the last *confirmed* version when it asks its relay, so it catches up that far beside an unconfirmed head.

**Tests.** `test_publish_does_not_return_until_the_bucket_has_its_mark` and `test_a_worker_catches_up_to_the_last_confirmed_head`.

**Cost.** A listing, a GET and a PUT between the commit and the return of `publish`. It was not measured. If the bucket fails just then, `publish` raises `Uncertain`, and
the version is served. Should etcd then go back, and every store that saved it lose its disk, nothing remembers that number. Only stopping the workers
with the bucket would prevent that.

**Trying to break it.** `publish` never returned without the mark. But a bucket's outage then kept workers from starting, which is
now fixed.
