# `close` hung a racing `publish`, and dropped the last version at exit (H11)

Found by the review of the publisher.

**Causes.** A call was refused only once the loop had closed, so one that came during `close` was given to a loop that never ran it.
And Python shuts thread pools down before it runs `atexit`, so a version that was still on its way failed, with exit code 0.

**Fix.** `close` marks the publisher first, and one lock covers that check and the handing over of a call. Every publisher is closed
from the hook by which Python shuts its pools down. That hook is private, but no public one comes early enough.

**Tests.** `test_a_call_that_begins_during_close_is_refused` and `test_the_end_of_the_process_waits_for_the_last_version`.

**Cost.** A process that ends with a version on its way now waits for it, or for its failure.

**Trying to break it.** Ctrl-C, an exit with a version pending and a daemon thread all held. `close` in a signal handler crashed the trainer, which is now fixed.
