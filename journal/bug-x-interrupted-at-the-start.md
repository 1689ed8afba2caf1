# A publish that was interrupted as it started committed a mixture of steps

Found by a tester of the core.

**How it showed.** A signal raised in `publish` within its first millisecond, and the trainer caught that and trained on. In 3 calls of 40, workers then served weights of several steps under the first one's label.

**Cause.** The signal came after the call had been handed to the publisher's loop, and before there was a future to cancel. So the call went on reading the tensors.

**Fix.** The handing over is inside the guard, and the call is cancelled by its number, on the loop, which needs no future.

**Test.** `test_a_publish_that_is_interrupted_as_it_starts_reads_nothing_once_it_has_raised`.

**Cost.** None.
