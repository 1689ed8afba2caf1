# `wait` didn't count the copies of every version that must stay

Found by an independent reading of the fix of [L22](l22-a-rollback-s-version.md).

**Cause.** Stores already reported a keep that was let go under a rollback. But the count stopped at 64 versions, and that one can be the 65th.
The count also passed over a keep among the recent versions, though it may rest on an older keyframe than those do.

**Fix.** `wait` counts them all.

**Test.** `test_it_counts_the_copies_of_a_rollback_s_version_beside_any_keeps`.

**Cost.** None.
