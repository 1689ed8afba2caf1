# W1: a failed attempt's bits were served under its retry's tag

**How it showed.** A trainer was replaced after it had uploaded a version and before it had committed it, while a long rollout pinned the
standby buffer. A sound pin on the retry then had 485 of 1,000 tensors from the failed attempt. Found by the review of the worker.

**Cause.** The failed attempt stays pending until the worker next reads the log, so the pieces of both were pre-applied in one batch. The
retry's thread hashed a chunk, the other thread overwrote it, and the retry's hash was noted last. Nothing kept two writers apart.

**Fix.** A chunk is written only inside `Buffer.writing`, which waits until the chunk has no other writer. It holds on until the hash has been
noted and the thread has ended, even if the task is cancelled. So it doesn't matter which attempts are pending, in which order they come, or what a relay says of them.

**Why the simulation missed it.** A thread's work is one step there, so two threads never interleave: each wrote, hashed and noted in one go. The
simulation now fails if two threads had the same chunk to write at one time. With that rule, the unfixed code fails 2 of the first 200 seeds of
`roles`, so the schedules had been reaching the case all along. It is among the planted bugs now.

**Why the campaign missed it.** Its lease of 4 s has a worker hear of a new fence within a third of a second, which is about what a new trainer needs
to fetch its base and code a delta. The first attempt's pieces must also still be waiting behind a pin, and its pins last 4 s at most. Those times are unchanged, so
`test_a_trainer_that_is_replaced_under_a_long_rollout_leaves_no_wrong_chunk` plays the case on real processes with the default lease. The hashing before a swap
would now repair such a mixture unseen, so that test and the campaign also fail if a worker finds wrong bits that no fault had put there.

**Tests.** `test_a_chunk_that_two_attempts_want_has_the_hash_of_what_it_holds` stops a real thread between hashing and noting.
`test_a_failed_attempt_and_its_retry_never_write_one_chunk_at_once` plays the whole case on virtual time. Neither depends on the hashing before a swap.

**Cost.** A piece waits for another attempt's piece of the same chunks. Otherwise it is two set operations for each piece, which was not measured.

**Trying to break it.** It held through 89 fenced attempts, with long pins, new layouts and kills. About 1,850 pins were exact,
and the last hashing never had to rebuild a chunk.
