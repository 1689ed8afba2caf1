# H24: a forked child that ends by `sys.exit` crashes (open)

Found by a tester of the publisher. No fix was tried.

**How it shows.** After a `Publisher` has been opened, even if it is closed again, the child of an `os.fork()` dies of SIGSEGV as it exits. Its own work is done by then.

**Cause.** The publisher's loop has started libuv's thread pool. A destructor of libuv's joins those threads at exit, and the child has none of them.

**Test.** `test_a_forked_child_can_end_by_sys_exit` is expected to fail.
