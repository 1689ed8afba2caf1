# A few large steps deleted every good version

**How it showed.** After three usual steps and seven with a spiked learning rate, on empty disks, only versions 7 to 10 were kept, and
`rollback 3` said that there was no such version. Found by a tester of the operator's tools.

**Cause.** A chain is compacted as soon as it outweighs its keyframe, and the log kept just two keyframes, however close.

**Fix.** Compaction comes as soon as before, so catching up costs no more. But `record_keyframe` keeps older keyframes as far back as the
last `keyframe_every` versions need. With usual deltas there are still two.
Stores repair all of them. The simulation now fails a compaction that releases one of those versions.

**What the fix broke.** At first it dropped the keyframes in between. A tester found that a slow `export` from one of those failed, though its
version was kept. Workers, too, learn only from the floor that a keyframe has gone. So none goes now unless the floor passes it.

**Tests.** `test_the_last_versions_are_kept_however_often_they_are_compacted` and
`test_the_last_good_version_outlasts_the_compactions_of_a_run_that_diverges`.

**Cost.** A run of large deltas takes more disk on stores and relays, and in the bucket: about 20 of them, each with a keyframe at worst.
The log's record grows by some 150 bytes for each keyframe. If the stores
run short of room, all before the newest keyframe is released, as before.

**Trying to break it.** The first fix thinned out keyframes, which stranded workers and exports. A keyframe now goes only with the
floor.
