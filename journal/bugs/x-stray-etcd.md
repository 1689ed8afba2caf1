# An etcd that never joined counted as a member

Found by a tester of the operator's tools. A new machine's etcd had run once, as Debian's does when it is installed, and so stayed a cluster of its own.
`wait` and `status` counted it, and most publishes raised `Uncertain`, with the advice to restore the log.

**Cause.** Nothing compared the `cluster_id` in etcd's answers.

**Fix.** An answer counts only if most of the listed members last gave the same id. `status` shows the stray as out, and says what to do.
Test: `test_an_etcd_that_is_a_cluster_of_its_own_is_no_member`.

**Cost.** A process's first read of the log takes a second round trip, and needs a majority in its own reach.

**Trying to break it.** Three etcds that had each run with a package's defaults all had one id. So members are now counted by their own ids too:
`test_lone_members_that_ran_with_the_same_defaults_are_no_cluster`.
