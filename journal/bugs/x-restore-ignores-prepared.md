# `restore` ignored a version that was prepared

**How it showed.** A tester of the operator's tools found two cases on real processes.

- Every disk but the bucket's was lost, and version 3's newest mark and its manifest were damaged. A plain `restore` gave version 2 and said nothing, though an intact signed mark showed 3 prepared.
- Only etcd was lost, between the two steps of a keyframe's commit. `restore` refused, and `--accept-loss` gave up the keyframe, which was whole everywhere.

**Cause.** `restore` read only the head of each state, and never `prepared`.

**Fix.** If a signed mark shows a version prepared above every head that was seen, `restore` goes on from the state that its commit gives, as the stores would have.
So it is treated as any head is: rivals are passed over, and so is what an interrupted `--accept-loss` has left. A restore that finishes numbers from above it, and so ends its claim.

- If it is not whole, a plain `restore` refuses. `--accept-loss` then chooses as if it had not been prepared, since a keyframe that never committed has released nothing.
- Without a signed mark, a store's own `prepared` is only a reason to refuse, and only if a mark's name reaches its number. The log may have gone back before there was a mark, and another attempt have been published.

**Tests.** The two `test_a_restore_…_that_a_signed_mark_shows_prepared` in `tests/deploy/test_bucket.py`. `test_new_fences_do_not_hide_a_commit_…` now checks that the served weights are restored, which they were not.
Three tests of what only a mark's name tells had left the signed prepared mark intact, and two of them expected these very faults. They now damage it too.

**Cost.** A version that was prepared and marked, and has lost its manifest, now takes `--accept-loss`, even if it was never committed.

**What is left,** by reading. If etcd goes back while the prepared mark is on its way, two other stores may take a new fence and delete that version before the mark lands.
`restore` then asks for `--accept-loss` though nothing published is lost, or builds on the version while a DELETE is under way, and two caches have to repair the bucket.
No fix can spare that question. `restore` finds a signed prepared mark, stores with a later fence and no such commit, and a version that is not whole. It finds just the same if that version was published,
and etcd and the stores then went back to old disks and took fences while the bucket was out, as in `test_accepting_the_loss_of_a_marked_version_does_not_restore_its_failed_rival`. There it must ask.

**Trying to break it.** A tester saw a marked keyframe restored with a store down, with all wiped and after a killed restore, and no number reused. They found that `--accept-loss` could take a failed rival of the marked version,
which it now passes over (`test_accepting_the_loss_of_a_marked_version_does_not_restore_its_failed_rival`). A false name beside a keyframe that is prepared and not marked makes a plain `restore` refuse. We left that, as the true name may be hidden behind it.
