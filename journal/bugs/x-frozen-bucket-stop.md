# A frozen bucket kept a store from stopping

After SIGTERM a store took 45 s, with `stop_timeout_s` at 30. Found by a tester of the operator's tools.

**Cause.** After the drain it waited for its threads, which sat in the bucket's timeouts and retries. A hung disk would hold them for ever.

**Fix.** A store or a relay may be killed at any moment without harm, so it now exits 2 s after the limit whatever its threads are doing.
A worker has an engine and shared memory to clean up, and is left alone.

**Test.** `test_a_thread_that_hangs_does_not_keep_a_node_from_stopping`. **Cost.** None.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
