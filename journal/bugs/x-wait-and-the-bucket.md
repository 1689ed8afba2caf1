# `wait` said "settled" while a store couldn't use the bucket

**How it showed.** A store was restarted with a wrong key. `wait` returned, the next store was stopped, and publishing stopped. Found by a tester of the
operator's tools.

**Cause.** `wait` looked only at the stores' disks.

**Fix.** Each store must also have no trouble with the bucket, and have found every kept version there.

**Test.** Three cases of `test_it_names_the_node_that_is_in_the_way`.

**Cost.** After a move to a bucket, `wait` lasts until the uploads have ended.

**Trying to break it.** A second tester reran the script that showed it, and found nothing more.
