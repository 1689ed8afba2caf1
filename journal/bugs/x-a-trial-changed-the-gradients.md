# The trial of a trainer's code wrote to its real records

**Found by** an independent test of [the twin](x-logits-changed-unseen.md), which caused it.

**How it showed.** A hook collected an auxiliary loss in a list of a module or a class. The trial's made-up loss stayed there, and three steps ended on other weights than without publishing.

**Cause.** Modules, classes and libraries' objects are not copied for the twin.

**Fix.** `records.py` notes their attributes that the trainer's code names, and the lists and dicts in those, and puts them back after a trial. A proxy in place of a class would break `super` and `autograd.Function`.

**Still open.** What a library does with a value can't be taken back, as when a queue or a log gets it. What another thread writes to such a record during a trial is undone too.

**Test.** `test_state_that_cannot_be_copied_is_heeded_and_left_as_it_was`.

**Cost.** One more walk at each publish of a model with such code. Not measured.
