# L26: a member of etcd on an old disk voted, and a number was used twice

**How it showed.** B is down while A and C commit version 2. All lose power, C comes back on an older copy of its disk, and B and C start first. The next `publish` returned 2 again. A review of the documents named it (K1, J2), and the test below proved it at 2edaa188.

**Cause.** With no majority in sight, a member started from its disk as soon as one other answered.

**Fix.** A member with data starts in one of three cases.

1. A majority of the members, not counting itself, have each just applied a write. They have every commit, and any later majority includes one of them.
2. Every member answers, and it has the longest log of those that wait, while fewer than a majority run. The leader then needs the vote of the longest log.
3. Its `run` has seen it catch up, and the same files are still there.

Otherwise it waits, and names a file whose creation lets it go on once. Waiting for all three is not enough by itself: the two that know least could win the election. So each shows the term and index of its last entry.
A member whose etcd can't start is passed over if one that runs was seen with as long a log. The first fix lacked that, as a review found.
They are read from etcd's WAL. Starting etcd in isolation to ask it was dropped, since its status has the commit index, and a follower can hold a committed entry without knowing that. We only read the files, and only 3.4.23's have been tried.

**Tests.** `test_an_old_disk_and_one_that_lagged_do_not_undo_the_commit_of_the_third`, and the orders in `tests/machine/test_membership.py`.

**Cost.** Availability. If one server is down and a second's `run` restarts, or only two return from a power cut, the log stops until the third answers or the operator says to go on.

**Its siblings** are [an etcd that a lab runs](l26-own-etcd-on-an-old-disk.md), and [snapshots of memory](l26-memory-snapshots.md).
