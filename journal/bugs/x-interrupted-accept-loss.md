# After an interrupted `restore --accept-loss`, a plain `restore` dropped published versions

Found by a fresh review of the fixes. The lost disks turned up, the operator stopped the first run and put them back, and a plain `restore`
then gave version 3's weights. The stores deleted 4 and 5.

**Cause.** The first run left an attempt with a high number, built on version 3. The second chose by number alone.

**Fix.** An attempt above the last head that the stores saw is a candidate only if its chain goes through that head.

**Test.** `test_what_an_interrupted_restore_leaves_does_not_accept_a_loss_for_the_next`.

**Cost.** None.

**Trying to break it.** Five minutes of random restores, rollbacks and faults, with a bucket, found nothing.

## The next one named a version that never was

A tester of the operator's tools killed `restore --accept-loss` and ran it again. It built on the first run's attempt, and printed that attempt's number as
the one restored. That was above the trainer's last, so nothing seemed lost.

**Fix.** If the chosen attempt is above the last head seen, and has the weights of its base, its own `restored_from` is kept.

**Test.** `test_a_restore_does_not_name_what_an_interrupted_one_left_as_its_source`.

**Cost.** If a finished restore's version is the newest and no store remembers it, the number printed is that of the earlier version with the same weights.

**Trying to break it.** It named the true source after one kill, after two, and with two restores at once. If the first is killed after its commit, the next names that committed version, as after any restore.
