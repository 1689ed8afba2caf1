# After an interrupted `restore --accept-loss`, a plain `restore` dropped published versions

Found by a fresh review of the fixes. The lost disks turned up, the operator stopped the first run and put them back, and a plain `restore`
then gave version 3's weights. The stores deleted 4 and 5.

**Cause.** The first run left an attempt with a high number, built on version 3. The second chose by number alone.

**Fix.** An attempt above the last head that the stores saw is a candidate only if its chain goes through that head.

**Test.** `test_what_an_interrupted_restore_leaves_does_not_accept_a_loss_for_the_next`.

**Cost.** None.

**Trying to break it.** Five minutes of random restores, rollbacks and faults, with a bucket, found nothing.
