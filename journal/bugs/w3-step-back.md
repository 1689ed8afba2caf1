# W3: a worker went back a version when etcd lost one commit

**How it showed.** One store was parted from etcd for 2 s during a publish, and etcd then went back over that commit. The store signed the old head, and a
worker that had lost its disk served version 3 after 4. Found by the audit of the promises, and by the review of durability.

**Cause.** A store asked for a second opinion only after a gap of `lease_s / 3`. And workers activated a commit that a single store had seen.

**Fix.** There are no gaps any more: every signed read is checked against a second store's mark, or else against a majority of etcd on
unbroken connections. And the store signs whether the head is confirmed, that is, saved by two stores. A worker counts an unconfirmed
head when it judges how far behind it is, and doesn't activate it. One that has just started waits, as it may have served that version before.

Refusing to sign an unconfirmed head would have been simpler. But a fast trainer spends most of its time waiting to commit, so the loss of two stores
would then nearly always have stopped the fleet. A relay or a worker that gets such an answer tries its next source, every few seconds.

The new tier `amnesia` then found a relative, in 2 seeds of 50. A store on an old disk and one that had lagged agreed with each other, although the third
was up and knew better. So a store that starts now takes in the mark of each other store that answers, before it counts, and of the rest once they do. Beside a
frozen store, that delays its start by 2 s.

**Tests.** `test_a_store_on_an_old_disk_takes_in_the_marks_that_are_in_reach`, `test_a_store_that_missed_one_commit_of_a_lost_log_costs_no_version`, which allowed one before, and
`test_workers_serve_on_and_activate_nothing_that_only_one_store_has_saved`. The simulation's ledger has lost its excuses for a lost commit, and
demands two saved marks for whatever is returned or activated.

**Cost.** A swap waits for two stores' fsyncs, and each signed read for one more request between stores. On a crowded machine, with 15 versions of 1 MB, the
median `publish` went from 0.17 to 0.20 s, the swap after it from 0.03 to 0.06 s, and the stores' CPU time up by a third. The last store releases
no commit that it doesn't know to be confirmed, and stops signing if a majority of etcd restart, however quickly. `SignedHead` has a new
field, and older nodes reject an unconfirmed one as badly signed.

**What no design can tell.** If etcd goes back and so does the disk of a store that saw the commit, while the other that saw it is out of reach, the
old disk looks exactly like a store that lagged. Only hearing all three would show it, and then no store could fail.

**Trying to break it.** Its script passes, and its test fails with the second opinion taken out. With L7's fix it kept workers
from starting while the bucket was down, which is now fixed.
