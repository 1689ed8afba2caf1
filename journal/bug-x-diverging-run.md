# A few large steps deleted every good version

**How it showed.** After three usual steps and seven with a spiked learning rate, on empty disks, only versions 7 to 10 were kept, and
`rollback 3` said that there was no such version. Found by a tester of the operator's tools.

**Cause.** A chain is compacted as soon as it outweighs its keyframe, and the log kept just two keyframes, however close.

**Fix.** Compaction comes as soon as before, so catching up costs no more. But `record_keyframe` keeps older keyframes as far back as the
last `keyframe_every` versions need. They are thinned to that distance apart, so there are four at most, and with usual deltas still two.
Stores repair all of them. The simulation now fails a compaction that releases one of those versions.

**Tests.** `test_the_last_versions_are_kept_however_often_they_are_compacted` and
`test_the_last_good_version_outlasts_the_compactions_of_a_run_that_diverges`.

**Cost.** A run of large deltas takes more disk on stores and relays, and in the bucket: up to 60 of them and four keyframes. If the stores
run short of room, all before the newest keyframe is released, as before.
