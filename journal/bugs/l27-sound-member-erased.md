# L27: `run` erased a sound member, and an old machine evicted its successor

**How it showed.** Each restart removed the member and deleted its data before anything showed that it could join again. It did so while `run` was stopping too, and a second death in that gap left no majority (K61). With five members and one down, etcd never added it again. A replaced machine that came back took the seat of its successor, if that was silent for a second. Found by a review of the design, and an independent test of the operator's tools.

**Cause.** Joining anew was the only way to be safe from an old disk. And silence was taken for an operator's decision.

**Fix.** A member [keeps its seat](l26-old-disk-votes.md). It joins anew only if its disk is empty, its seat is gone, or the disk is shown to be at fault: etcd ran on an empty folder both before and after it failed on this one. That is also how an old disk ends, since etcd exits when the leader knows it to have had more.

Each member keeps in etcd the list of members in its `cluster.toml`. A newcomer removes a voter only if the others' lists have the newcomer and lack that voter.

**Tests.** `test_a_member_gives_up_its_seat_only_if_its_disk_is_to_blame`, and the end of `test_a_cluster_outlasts_the_death_of_roles_of_run_and_of_machines`.

**Cost.** A restart no longer gives a member a fresh copy of the log: deleting its folder does. A moved member joins only once the others have their new folders, and this release.
