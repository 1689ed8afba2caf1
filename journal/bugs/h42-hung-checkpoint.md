# H42: a hung `--from` kept a worker from serving, and from stopping

**Found by** an independent test of the workers.

**How it showed.** With its checkpoint on a mount that never answered, a worker never joined, and outlasted two SIGTERMs.

**Cause.** It read on threads that a cancellation waits for, as it must for any that writes the buffer.

**Fix.** Each call on the mount runs on a daemon thread, and reads into scratch memory. It is left behind after 20 s, or at a stop, and the worker then joins as usual.
A node that has been told to stop also exits 2 s after it has cleaned up, whatever threads still hang.

**Not taken.** Leaving behind a read that goes straight into the buffer: it could land after the swap.

**Test.** `test_a_call_that_hangs_is_left_behind_and_writes_nothing_later`.

**Cost.** Reading a checkpoint copies each byte once more.
