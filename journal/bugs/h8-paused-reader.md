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
*spare*, and the next buffer is made out of it, after a crash or a new layout. The pin has been revoked by then, as it is before any buffer is
written again, so the reader reads on and then gets `PinRevoked`. The spare's lock goes with it, so this works any number of times.

**Still open: the same after a stop.** SIGTERM must free a worker's shared memory, and the worker can't know whether another will start. A file that keeps
its name stays for good if its reader is killed. One that has lost it is freed with its last reader, but Linux can't give it a name again, and readers and
engines open a buffer by its name. So a stop unlinks the spare. Without room for a third buffer, the next worker waits for the reader and says why.
A process that outlives the worker, and unlinks the spare when the reader has gone, could give both. But systemd and containers end such a process with the worker.
We also tried punching the hole at a stop even under a revoked pin. The next worker then served, but the reader died of a SIGBUS when it woke, so that was left out.

**Impossible.** A spare can grow, but it can't become the file of a smaller model: a safetensors file has an exact size, and reading beyond a file's end is
a SIGBUS. Without room for two of the smaller buffers beside it, the worker waits for the reader and says why.

**Tests.** `test_an_idle_reader_that_is_paused_keeps_no_dead_buffer`, `test_a_worker_serves_beside_a_reader_that_is_paused_in_a_pin` and the three after it.
Its case `stop` is expected to fail.

**Cost.** Five system calls more for each pin, and an empty `.pins` file beside each buffer. A stop takes up to 0.5 s longer beside a reader, 1.5 s beside a
paused one, and 3 s if that is in a pin. A paused program that uses its arrays after the block, against the documents, may get a SIGBUS as it wakes.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.

At first a stop kept the spare too, for the reader to delete as it left its pin. A tester showed that a whole buffer then stayed for good if the reader was
killed, or if a restart had renamed the file. A reader of another user could never have deleted it. That was worse than waiting for a reader, so it was undone:
`test_a_stopped_worker_leaves_nothing_once_a_paused_reader_has_gone`.
Over 64 publishes with stops and kills, before that change, all 339 pins that it was told were sound had the right bits, and all 48 whose bits changed got `PinRevoked`.
