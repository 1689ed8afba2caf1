# A publish undid what another thread of the trainer wrote

**Found by** an independent test of [the fix for shared records](x-a-trial-changed-the-gradients.md), which caused it.

**How it showed.** Episodes that a thread added to the trainer's buffer during a publish were gone after it.

**Cause.** After a trial we put back every shared list and attribute that had changed, whoever had changed it.

**Fix.** Nothing is put back. The trial writes to overlays.

**Test.** `test_a_trial_undoes_nothing_that_another_thread_writes`.

**Cost.** Code that needs the very object, and not an overlay, is logged and not judged.
