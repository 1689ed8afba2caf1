# A forked child kept the publisher's port and memory, and hung in its calls (H10)

A data loader's workers kept rank 0 from listening again, and came to hold an old copy of the model. `publish` and `close` never returned
in a child. Found by the review of the publisher.

**Cause.** A child inherits sockets and memory, but not the loop's thread.

**Fix.** A child closes the listeners. Whole chunks of the publisher's copy lie in mappings that a child gets empty (`MADV_WIPEONFORK`).
With `MADV_DONTFORK`, freeing one in the child could unmap whatever had taken its address. In a child `publish` raises `BadConfig`,
and `close` does nothing.

**Test.** `test_a_child_neither_hangs_in_the_publisher_nor_keeps_its_port_or_copy`.

**Cost.** Not measured. A child still shares each tensor's last chunk, if that is under 1 MiB.

**Trying to break it.** A forked child with a publisher of its own, and reused descriptors, held.
