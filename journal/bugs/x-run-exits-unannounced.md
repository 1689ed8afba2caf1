# `wait` passed a restart whose `run` exited at once

**How it showed.** In an independent test of the operator's tools, each worker's `run` was stopped with SIGTERM, and started with a `data_root` that it couldn't use, or a key that didn't load. Every `wait` passed, and no worker was left.

**Cause.** `run` took back the goodbye only after all of its own checks ([W42](w42-all-is-well.md)).

**Fix, in part.** Once it knows which worker it is, `run` tells the relays before it exits, unless something listens at that worker's address.

**Test.** `test_a_worker_whose_run_exits_at_once_is_missed`.

**Cost.** A new worker whose `run` was refused is listed until it starts, or is forgotten.

**Left.** A `run` that can't load its keys or its file sends nothing, and so looks just like a worker that was retired. Nor does one whose port is taken speak, since that may be the worker itself.
`wait` could insist on every worker that has just said goodbye, but would then fail after each retirement or preemption. A stop by SIGUSR1 has no such gap.
