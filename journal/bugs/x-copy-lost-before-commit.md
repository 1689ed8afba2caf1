# `publish` returned with one copy

**How it showed.** The third store was full. One of the two that held the version was lost while the trainer waited out the interval between commits, and
`publish` returned 3 s later. Found by a tester of the core.

**Cause.** Two stores vouched for the chain before that wait. After it, any two that could save the commit were enough, whatever they held.

**Fix.** The last thing that `publish`, `rollback` and `restore` do is to have two stores vouch for the chain again. The third fetches it then, if it can.
Otherwise `publish` raises `Uncertain`. Workers don't wait for this.

**Test.** `test_publish_does_not_return_if_one_of_its_two_copies_is_lost_before_the_commit`.

**Cost.** One more request to each store, which lists the chain on its disk and in any bucket. Not measured.

**Trying to break it.** The first case now raises `Uncertain`. Nothing else was tried.
