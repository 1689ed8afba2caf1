# H8: a paused reader kept a restarted worker from serving

**How it showed.** A reader had left its pin and was then stopped. Shared memory had room for two buffers and a half, and after a restart the worker served
nothing until the reader woke. Found by the review of the worker.

**Cause.** Only the reader's own thread unmapped a deleted buffer, and until then its memory stayed in use.

**Fix.** Whoever deletes a buffer gives readers 1.5 s to unmap it, and then punches a hole through it: at a stop, after a crash and at a new layout. A hole
is dangerous. Under a live pin it would be zeros with a valid tag, and even under a revoked one, reading it takes a page, which is a SIGBUS if shared memory
is full. So a reader holds a lock for as long as it is inside a pin's block, and no hole is punched under that. The kernel keeps the lock, so it outlasts the
worker. A file that only other programs hold is left alone.

The first version of this waited with `time.sleep`, which raises under libfaketime. The campaign's `kill_worker` found that, as a worker that died at its start.

**Still open.** A reader that is paused *inside* a pin's block keeps its buffer's memory until it wakes or dies. Without room for a third buffer, the worker
waits and says why. Freeing that memory could kill the reader when it wakes. Reusing the file would help after a crash, but not after a stop, which must free it.

**Tests.** `test_an_idle_reader_that_is_paused_keeps_no_dead_buffer` and `test_a_reader_that_is_paused_in_a_pin_survives_its_workers_restart`. What is open is
`test_a_worker_restarts_beside_a_reader_that_is_paused_in_a_pin`, which is expected to fail.

**Cost.** Five system calls more for each pin, and an empty `.pins` file beside each buffer. A stop takes up to 0.5 s longer beside a reader, and 1.5 s beside a
paused one. A paused program that uses its arrays after the block, against the documents, may get a SIGBUS as it wakes.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.
