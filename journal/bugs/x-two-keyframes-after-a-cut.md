# Two keyframes crossed after a cut

**Found by** the audit's `bucket_upheavals`, in [run 48](../audit.md#run-48-at-35b72c0f).

**How it showed.** A region was cut off while the trainer published a keyframe and four deltas. The stores compacted a new keyframe just as the link returned, and the link then carried 1.87 copies.

**Cause.** The relays fetched the trainer's keyframe unasked, while their workers turned to the compacted one and stalled on it. A relay held a compacted keyframe back only while a worker had asked for the older one.
A relay could also begin the trainer's keyframe late, by a state of the log that it had read before it heard of the newer one.

**Fix.** A compacted keyframe also waits while the trainer's is crossing, and is then made locally. A relay doesn't begin the trainer's once it knows of a newer compacted one.

| On virtual time, the compaction comes | Before | With the wait alone |
|---|---|---|
| Soon after the cut | 1.80 copies, 147 s | 1.00 copies, 83 s |
| As the cut ends | 1.86 copies, 154 s | 1.86 copies, 154 s |

**Test.** `test_a_missed_keyframe_and_the_one_compacted_from_it_do_not_both_cross` has both cases, with larger pieces. They cost 1.75 and 1.87 copies before, and cost 1.04 and 1.03 with both rules.

**Cost.** Workers that want the compacted keyframe wait until all of the older one has crossed. If one relay begins the older keyframe in the moment in which the other hears of the newer, both may still cross. No test has that race.
