# H13: a model of no bytes was compacted for ever

**How it showed.** After a publish of tensors with no elements, an idle cluster wrote to etcd 44 to 73 times in 10 s. Found by the review
of durability.

**Cause.** A compaction is due once the deltas outweigh the keyframe, and no bytes were taken to outweigh no bytes.

**Fix.** They no longer do. Such a model is compacted every `keyframe_every` versions, and so keeps as many as any other.

**Test.** `test_a_model_of_no_bytes_is_compacted_no_more_often_than_another`. **Cost.** None.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
