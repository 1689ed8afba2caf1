# W16: a member on an old disk, or a proxy, could fool the last store

**How it showed.** By reading ([last-store.md](../last-store.md)). Found by the review of weakened promises.

**Cause.** The last store relied on a majority of etcd having *stored* each commit. But a member gives up an entry that it hasn't applied, if one on an
old disk elects a third that lagged. And it took an unbroken connection for an unbroken process, which a proxy's is not.

**Fix.** A commit is confirmed only once a majority have *applied* it, so one that has run on still shows it. The last store checks the log against each
member's answer, and not only the latest. Each tether also asks its member when its process started, and only compares the answers.

**Tests.** `test_a_commit_is_confirmed_only_once_most_members_have_applied_it` and
`test_a_proxy_cannot_hide_from_the_last_store_that_etcd_started_again`. Both are simulated: the election itself was not staged on real members.

**Cost.** A store must itself reach two members to confirm. It reads each member's `/metrics` every 10 s, and at each read while it is the last store.
Members that are resumed from snapshots of their memory remain beyond any check.

**Trying to break it.** On real etcd the last store stopped signing once a member of its majority restarted, and signed again with
a second store. No proxy was staged.
