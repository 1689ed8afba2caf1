# A child that was forked inside a pin read later versions

**Found by** an independent test of the clients.

**How it showed.** A `multiprocessing` child kept a pin's tensors. Two versions after the block it read other values, with no error.

**Cause.** Only the process that leaves the block copied what it had kept, and the worker saw no use by the child.

**Not fixed.** Left to try: let the child reserve the buffer until it has its own copy.
