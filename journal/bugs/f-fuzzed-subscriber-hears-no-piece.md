# A fuzzed subscriber heard no piece from a worker

**Found by** a run of the tests on crowded cores: `test_no_subscriber_harms_a_node[us-worker-1-worker]` failed once. Alone it passed 4 of 4.

**Cause,** by reading. The test shows that its fuzzing goes deep by hearing a piece. But a node hangs up on a malformed message, and on slow cores it can do so before it has answered the sound ones.

**Fix.** The test already went on fuzzing a relay until it heard a piece. It now does that for every node, and its assertion is the same. The product is unchanged.
