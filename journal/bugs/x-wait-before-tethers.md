# `wait` returned before a restarted store could stand alone

Found by the audit's `stores`, and traced by a tester. Two stores were killed 1.3 s after the third had started, though `wait` had returned. Workers then refused until one came back, which breaks D9.

**Cause.** The last store vouches by connections to etcd that are older than its last check with a second store. Its first check began before they were made, and the next came a second later.

**Fix.** A store's status says whether it still needs a second, and `wait` waits for that. It costs up to a second.
Tests: `test_a_restarted_store_says_that_it_can_stand_alone_only_once_it_can`, and a case in `test_settling.py`.

**Trying to break it.** `wait` returned within 4.3 s after each of 11 faults of etcd and the stores. By reading, a connection to etcd that is silently lost still counts.
