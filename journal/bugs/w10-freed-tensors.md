# W10: a tensor whose memory was freed was published as garbage

**How it showed.** After `untyped_storage().resize_(0)`, as offloading does, a tensor was committed as
uninitialised memory, and a view of it killed the trainer. A tensor that had been published could
never be freed again. Found by the review of the publisher.

**Cause.** `tensor.numpy()` checks no size, and marks the storage as fixed for good.

**Fix.** Every tensor's reach is compared with its storage, before LoRA is merged or shards are
exchanged. Arrays are made through DLPack, which leaves no mark. A storage can therefore be freed while
it is read, so an interrupted call now waits for its threads before it raises.

**Tests.** `test_a_tensor_whose_memory_was_freed_is_refused`,
`test_a_tensor_can_be_freed_once_it_is_published` and
`test_an_interrupted_publish_reads_nothing_once_it_has_raised`.

**Cost.** An interrupt takes effect only once the chunks in hand are coded. Not measured.

**Trying to break it.** Scalar, empty, expanded, boolean, complex and strided tensors all still publish.
**Trying to break it.** A tester's SIGTERM handler closed the publisher and exited, and the wait for the readers then raised on the closed loop. A closed
publisher has no readers, so that wait is left out. Test: `test_a_signal_handler_may_close_the_publisher_and_exit`.
