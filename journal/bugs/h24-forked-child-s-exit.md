# H24: a forked child that ends by `sys.exit` crashed

Found by a tester of the publisher.

**How it shows.** After a `Publisher` has been opened, even if it is closed again, the child of an `os.fork()` dies of SIGSEGV as it exits. Its own work is done by then.

**Cause.** The publisher's loop has started libuv's thread pool. A destructor of libuv's joins those threads at exit, and the child has none of them.

**Fix.** Only looking up a name used those threads, and uvloop does that even for an address. The publisher's loop now reads an address in place, and looks a name up on a thread of its own.

**Test.** `test_a_forked_child_can_end_by_sys_exit`.

**Cost.** None.
