# A worker that got SIGTERM as it started left its predecessor's buffers

**Found by** an independent test of the workers.

**How it showed.** The worker died of the signal, and two buffers stayed in shared memory.

**Cause.** It handled signals only after its imports, which take most of a second.

**Fix.** The command notes a signal from its first line on, and raises it again once the worker has its handlers (`runtime/early_signals.py`). A second signal, or a start that hangs for 20 s, still ends it.
Before that line, while Python itself starts, a signal acts as if the worker had not been started.

**Test.** `test_a_worker_that_is_stopped_as_it_starts_frees_its_predecessor_s_buffers`.

**Cost.** Such a stop waits for the imports.
