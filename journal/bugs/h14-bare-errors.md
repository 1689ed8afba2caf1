# H14: `weightrelay.BadWeights` was missing, and two architectures raised bare errors

**How it showed.** The documents name errors that the package didn't export. Under FSDP2, Kimi-K2.5 and
Step-3.7 raised `IndexError` with LoRA, and `RuntimeError` on three ranks. Found by the review of the
publisher.

**Cause.** Where transformers computes any tensor of a checkpoint, it was handed the whole model as it
was: shards that don't divide evenly, and weights that LoRA had yet to be merged into.

**Fix.** The errors are exported. Views are taken as for any other model, and transformers is given only
the tensors that it computes from, gathered. LoRA on one of those raises `BadWeights` with its name.

**Tests.** `test_the_errors_that_a_trainer_may_meet_are_in_the_package`, and a Step-3.7 with LoRA in
`test_torchrun_ranks_give_the_hashes_of_one_process`.

**Cost.** Every rank holds those tensors whole while they are coded. Not measured.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
