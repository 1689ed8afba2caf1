# L7: `publish` returned before the bucket had its mark

**How it showed.** The bucket stopped taking uploads just before a commit. `publish` returned, the stores' disks were lost, etcd went back, and
the number was used again. Found by the review of durability.

**Cause.** Only a loop in the background wrote the mark.

**Fix.** A store confirms a commit to the publisher ([L1](l1-lost-commit.md)) only once the bucket has its mark.

At first the workers waited for that too. A tester killed the bucket just before a commit, and no worker could then start or catch up. So two stores' disks are
enough for them. A worker also names the last *confirmed* version when it asks its relay, so it catches up that far beside an unconfirmed head.

**Tests.** `test_publish_does_not_return_until_the_bucket_has_its_mark` and `test_a_worker_catches_up_to_the_last_confirmed_head`.

**Cost.** A listing, a GET and a PUT between the commit and the return of `publish`. It was not measured. If the bucket fails just then, `publish` raises `Uncertain`, and
the version is served.

**Trying to break it.** `publish` never returned without the mark. But a bucket's outage then kept workers from starting, which is
now fixed.

## The number of a version that has no mark

**How it showed.** After such an `Uncertain`, etcd went back, and the stores lost their disks or got old ones. The next `publish` gave the served number to other weights.

**Cause.** Between the commit and its mark, nothing in the bucket told a version that was served from an attempt whose trainer had died.

**A first fix** had empty stores refuse any log that lacked an attempt in the bucket. Stores with old disks took themselves for witnesses, and didn't look. To look at
every start would have demanded a `restore` whenever a trainer had died before its commit. It has been taken out.

**Fix.** With a bucket, a commit takes two steps. The trainer *prepares* the version in the log, a store leaves a mark of that state, and only then commits it.
A log that goes back over a served version is then in one of two states:

- It is from before the version was prepared. The mark shows that, however many fences have made up its revisions, and the stores refuse it.
- It has the version prepared. Nobody can take the fence then, and the stores commit the same version again. One that starts does so before it signs anything.

The two histories, a dead trainer and a lost commit, still look alike in the second case. But to commit is right in both, so nobody has to tell them apart.

`restore` had the same gap, since its version was served before it had a mark. The stores now leave a mark of its epoch before it commits.

**Tests.** `test_a_number_that_was_served_while_the_bucket_took_no_mark_is_not_used_again`, the six after it, and two in `tests/protocol/test_log.py`.

**Cost.** With a bucket, each commit takes one more transaction, one more mark and one more fsync on the stores. On a crowded machine, with 15 versions of 1 MB and SeaweedFS, the median
`publish` went from 0.18 to 0.36 s. Workers now swap only after one PUT.
A version that is prepared as the bucket fails is served only when that is back, and until then no publisher opens. A store that starts waits up to 2 s for the bucket.
The log's record, `Replicate` and `Progress` each have a new field. The record has format 3 while a version is prepared, and an older node that reads it just then says to upgrade.
An older trainer doesn't prepare, so it has none of this protection, not even the first fix's.
Losing every store's disk in mid-publish no longer needs one.

**Trying to break it.** A tester found two faults in this fix, both mended and tested. A prepared mark's name didn't tell of its version, so once that mark was damaged the number
was used again. And one store of the build before took every prepared version for a lost commit, and failed the publish.

**A slow bucket.** Found by a reader of the tests. With 1.5 s for each request, stores on old disks gave up on the bucket after 2 s, and signed the head before a prepared
version that had been served. So a worker with no disk went back a version. A store that starts while a version is prepared now waits for the bucket, and until then
doesn't count. Any other waits until the bucket has answered or failed, where it waited 2 s. Beside a frozen bucket that delays its start by 10 s. The tests are the last case of
`test_a_log_that_goes_back_to_just_before_a_commit_makes_it_again`, and `test_stores_on_old_disks_sign_nothing_before_a_slow_bucket_has_answered`.

A tester then restarted the stores in turn while the bucket was down and a version prepared. Each said that it was ready, and signed nothing, so every worker refused. Now a store that has
heard from one that counts does without a bucket that has failed, and one that waits says so (`test_stores_restarted_with_a_version_prepared_…`). Restarts beside a frozen or dead bucket cost no rollout otherwise.

**What is left** is [W3's limit](w3-step-back.md): while the bucket is out of reach too, old disks sign the old head. They publish nothing on it.

**Trying to break the two steps** found that a damaged prepared mark let a number be used again, and that one older store failed every publish. Both are fixed. Otherwise it held
through 83 rounds of kills, pauses, wipes, new trainers, rollbacks and restores between the steps.

After the last change, restarting the stores in turn with a version prepared, beside a failing or frozen bucket, cost none of 522 rollouts. With a frozen bucket and a store down as well, 1 of 220 was refused.
