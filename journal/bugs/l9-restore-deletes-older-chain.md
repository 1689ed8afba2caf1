# `restore` deleted the older chain (L9)

After a restore, up to 20 versions were gone, and there might be nothing to roll back to. Found by the reviews of durability and of
weakened promises.

**Cause.** The restored log named only the newest keyframe that any store held. That could also be a trainer's keyframe that was never
committed, which released every version.

**Fix.** The restored log has the keyframes of the last state that the stores saw. If the newer is no longer whole, or no state is known, it
has the oldest that leads to the version. A keyframe whose commit neither of two stores saw is passed over.

**Tests.** `test_a_restore_keeps_the_older_chain` and `test_a_restore_does_not_give_up_every_version_for_a_keyframe_that_was_never_committed`.
The simulation's ledger now fails any restore that raises the floor.

**Cost.** None.

**Trying to break it.** Every kept version could be exported before and after a restore with one store down and one lagging, and a
rollback then worked.
