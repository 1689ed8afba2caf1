# H8: a paused reader kept a restarted worker from serving

**How it showed.** A reader had left its pin and was then stopped. Shared memory had room for two buffers and a half, and after a restart the worker served
nothing until the reader woke. Found by the review of the worker.

**Cause.** Only the reader's own thread unmapped a deleted buffer, and until then its memory stayed in use.

**Fix.** Whoever deletes a buffer gives readers 1.5 s to unmap it, and then punches a hole through it: at a stop, after a crash and at a new layout. A hole
is dangerous. Under a live pin it would be zeros with a valid tag, and even under a revoked one, reading it takes a page, which is a SIGBUS if shared memory
is full. So a reader holds a lock for as long as it is inside a pin's block, and no hole is punched under that. The kernel keeps the lock, so it outlasts the
worker. A file that only other programs hold is left alone.

The first version of this waited with `time.sleep`, which raises under libfaketime. The campaign's `kill_worker` found that, as a worker that died at its start.

**A reader that is paused inside a pin's block** keeps its buffer's memory, whatever we do. So the worker uses that very memory: the file is renamed, as a
*spare*, and the next buffer is made out of it, after a crash, a stop or a new layout. The pin has been revoked by then, as it is before any buffer is
written again, so the reader reads on and then gets `PinRevoked`. The spare's lock goes with it, so this works any number of times.

**Impossible.** A spare can grow, but it can't become the file of a smaller model: a safetensors file has an exact size, and reading beyond a file's end is
a SIGBUS. Without room for two of the smaller buffers beside it, the worker waits for the reader and says why.

**Tests.** `test_an_idle_reader_that_is_paused_keeps_no_dead_buffer`, `test_a_worker_serves_beside_a_reader_that_is_paused_in_a_pin` and the two after it.

**Cost.** Five system calls more for each pin, and an empty `.pins` file beside each buffer. A stop takes up to 0.5 s longer beside a reader, and 1.5 s beside a
paused one. A paused program that uses its arrays after the block, against the documents, may get a SIGBUS as it wakes.
A worker that stops beside a reader that is paused in a pin leaves the spare, and logs its name. The reader deletes it as it leaves its pin, if its user may.
If it is killed instead, the file stays until a worker starts, as after a crash.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.
