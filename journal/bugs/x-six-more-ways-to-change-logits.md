# Six more ways to change the logits passed the trial

**Found by** an independent test of [the twin](x-logits-changed-unseen.md).

**How it showed.** These were published, with logprobs off by 0.9 to 7.9: a hook of accelerate's kind, a layer as a hook, a hook that works in place through another method, `F.gelu` as a patch, a steering vector that changed and kept its sum, and a hook on PEFT's `modules_to_save`.

**Cause.** The first four were not taken for the trainer's code. A tensor was known by its sum. The twin took PEFT's frozen original.

**Fix.** They count now, a tensor is known by a checksum, and the twin takes the copy that is trained.

**Tests.** `test_code_is_refused_only_if_it_changes_the_logits`, `test_code_is_tried_again_once_a_value_that_it_uses_has_changed`.

**Cost.** Each tensor of up to 2^20 elements that such code reaches is read at every publish. Not measured.
