# A fuzzed subscriber heard no piece from a worker

**Found by** two whole runs of the tests, in which `test_no_subscriber_harms_a_node[us-worker-1-worker]` failed. Alone it passed 4 of 4.

**A wrong guess** was that the node hung up before it had answered. Fuzzing for 60 s more brought no piece either, so that change was undone.

**Cause.** The test was wrong. It asked for version 2, but each test on that cluster publishes another, and a worker holds only the recent ones. So it depended on how many had run before it in its process.

**Fix.** It asks for the head. After twelve more versions the old test failed, and the new one passed. Its assertions are the same.
