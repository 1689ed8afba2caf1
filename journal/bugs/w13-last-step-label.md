# W13: the callback labelled the last weights with another step

**How it showed.** With `load_best_model_at_end`, the last version said step 1 and had the weights of
step 4. Found by the review of the publisher.

**Cause.** The callback went by `best_global_step`. If that step was evaluated but not saved, the trainer
loads an earlier best checkpoint, or none.

**Fix.** The step is that of `best_model_checkpoint`, which is what the trainer loads.

**Test.** `test_a_best_step_that_was_never_saved_labels_nothing`.

**Cost.** None.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
