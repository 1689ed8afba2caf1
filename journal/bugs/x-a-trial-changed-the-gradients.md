# The trial of a trainer's code wrote to its real records

**Found by** an independent test of [the twin](x-logits-changed-unseen.md), which caused it.

**How it showed.** A hook collected an auxiliary loss in a list of a module or a class. The trial's made-up loss stayed there, and three steps ended on other weights than without publishing.

**Cause.** Modules, classes and libraries' objects are not copied for the twin.

**Fix.** In their place the twin gets an overlay (`records.py`), which gives copies of their attributes and keeps any write. The first fix [put their state back](x-a-publish-undid-other-threads.md) instead.

**Still open.** What a library does with a value can't be taken back, as when a queue or a log gets it. Nor can a record that is reached by `type(self)`, `super()` or an import inside the function, nor an attribute that the code adds to a module or a class that had none it names.

**Test.** `test_state_that_cannot_be_copied_is_heeded_and_left_as_it_was`.

**Cost.** One more walk at each publish of a model with such code. Not measured.
