# The bucket kept a released keyframe inside a keep's chain (H46)

A lead of an independent test of the stores.

**Cause.** The bucket deleted only whole attempts. A keep needs the deltas of its chain, so a later keyframe that was compacted from one of them stayed too.

**Fix.** It goes by the same rule as on a disk, once its version is no longer among the recent ones.

**Test.** `test_a_keep_holds_no_later_keyframe_of_its_chain_in_the_bucket`.

**Cost.** After its start, a store lists each old version of a keep once more.
