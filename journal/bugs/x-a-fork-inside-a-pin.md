# A child that was forked inside a pin read later versions

**Found by** an independent test of the clients.

**How it showed.** A `multiprocessing` child kept a pin's tensors. Two versions after the block it read other values, with no error.

**Cause.** Only the process that leaves the block copied what it had kept, and the worker saw no use by the child.

**Fix.** The child inherits a mapping of the pin's own file, for which the worker reserves the buffer. Once the pin has ended, a thread in the child copies the tensors that it still has, and gives that mapping up. Asking for another then raises `PinRevoked`.
A copy at the fork would be wasted on a child that ends in time, and would miss the tensors that it asks for later.

**Test.** `test_a_child_that_was_forked_in_a_pin_keeps_its_values_and_no_buffer`.

**Cost.** Each child that outlives the block has its own copy. One with no room for that keeps the buffer from the worker. Not measured.
