# An interrupted publish committed a mixture of steps, or hung the publisher

Both were found by a tester of the core.

**How it showed.** A signal raised in `publish` within its first millisecond, and the trainer caught that and trained on. In 3 calls of 40, workers then served weights of several steps under the first one's label.
After 33 to 88 such interrupts, a call never returned.

**Cause.** The signal came after the call had been handed to the publisher's loop, and before there was a future to cancel. So the call went on reading the tensors.
Or it came just as the caller had taken the lock of a `Future` or an `Event`, which Python then leaves held, and the loop waited for that lock.

**Fix.** A call can be cancelled from before it is handed over, and its caller waits on a queue that is written in C. The future that `submit` returns is settled on a thread of its own.

**Tests.** `test_an_interrupt_at_any_moment_leaves_the_tensors_alone_and_the_publisher_usable` raises at each step of the handing over in turn. And `test_an_interrupt_that_leaves_a_future_locked_holds_up_no_later_version`.

**Cost.** A short-lived thread for each `submit`, on which the future's callbacks now run.

**Trying to break it.** A tester found two relatives, both now fixed. Of two signals at once, the second raised before the call was cancelled, so nothing in Python runs before that now (`test_two_signals_at_once_cancel_a_publish_too`).
And a `close` that was interrupted could leave the loop stopped, so that the next one hung, also at exit (`test_a_close_that_was_interrupted_at_any_moment_can_be_called_again`).
The new thread also let a slow callback outlast `close`, so the loop now gives up only on the lock (`test_close_waits_for_a_future_s_slow_callback`). The first cases gave no mixture in 20 calls, and no hang in 1,495 interrupts.

**What can't be fixed.** A rank that is interrupted in the microseconds before its call is counted has skipped that call. Without `step`, its later calls are then paired with the others' wrongly, as the tester saw.
The count is now one step, but a signal can raise as `publish` is entered, before any code of ours has run.

A second tester found no mixture under two signals, and no hang in 161 interrupts of `close`. But a handler that called `close` within `close` could hang in a nested `Thread.join`, which is gone
(`test_a_signal_handler_may_close_the_publisher_at_any_moment_of_a_close`). An interrupted `close` may log "Unclosed client session".
