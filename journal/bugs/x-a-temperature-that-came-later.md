# A temperature that came later, or only in training, was published

**Found by** an independent test of [the twin](x-logits-changed-unseen.md).

**How it showed.** Eight models were served with logprobs off by 3.8. Their temperature changed after the first publish, in a `TrainerState`, a module, a class or a slot, or applied only `if self.training`.

**Cause.** Only a change in what the twin copies repeated the trial. And the twin was never in training.

**Fix.** [The shared records](x-a-trial-changed-the-gradients.md) count too. Code that names `training` is also tried in training, twice. If the two calls differ it adds noise, as NEFTune does, and passes. Two calls of LayerDrop may agree, as a second independent test showed, so code that names a random draw is not tried in training.

**Still open.** A change in training beside such noise, and a value that comes from a file, a clock or the environment.

**Tests.** `test_state_that_cannot_be_copied_is_heeded_and_left_as_it_was`, `test_in_training_noise_is_allowed_and_a_temperature_is_not`.

**Cost.** Code that reads the step is tried at every publish.
