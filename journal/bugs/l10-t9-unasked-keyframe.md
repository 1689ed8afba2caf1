# L10 and T9: a keyframe for a compaction that seemed stalled

**How it showed.** The step after a change to a larger model went out as a keyframe of 133 MB instead of a delta of 2.5, and released
the older versions (L10). Any keyframe of that kind misses the 30 s (T9). The same rule made the test `…_fill_the_limit` fail now and
then: once the limit was raised, the trainer's keyframe raced the stores' compaction. Found by the reviews of weakened promises and of
tests that fail now and then.

**Cause.** The trainer ended a chain that was 500 versions overdue, or four times its keyframe's size. It couldn't tell a compaction that
had stalled from one that had just begun.

**Fix.** The rule is gone. A long chain loses nothing and makes no version late, and the keyframe did both. The test
`…_fill_the_limit` used to lower the rule's threshold. It has lost that line, and still demands a delta at every step.

**Test.** `test_a_chain_that_far_outweighs_its_keyframe_is_still_followed_by_a_delta`.

**Cost.** If the stores can't compact for a reason other than room, the chain grows until they can, the disks fill, or someone publishes
with `keyframe=True`. Meanwhile a cold region, `export` and a restarted trainer have more to read. That was not measured.

**Trying to break it.** The only unasked keyframe that a tester saw followed a real loss.
