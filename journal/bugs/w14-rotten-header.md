# W14: a reader kept a rotten header's tensors

**How it showed.** One bit changed a tensor's name in the active buffer's header, and a reader pinned just then. Long after the repair, that
process still got another tensor's bytes from that buffer. Found by the review of the worker.

**Cause.** A reader parses a buffer's header once, and kept the result unchecked.

**Fix.** The grant of a pin carries the header's hash. The reader copies the header, checks the copy and parses that. If it is wrong, the pin raises
`Stale` and nothing is kept.

**Test.** `test_a_reader_keeps_nothing_of_a_rotten_header`.

**Cost.** The grant has one more field. An older reader ignores it, and a newer reader refuses an older worker with a message that says so.

**Trying to break it.** Random rot in headers caused no crash.
