# H21: a worker whose shared memory is emptied refuses every pin

Found by a tester. It is open, and no fix was tried.

**How it shows.** Once a cleaner has deleted its folder's files, a worker says `serving`, and its rollouts stay exact. But `attach` is refused until it is restarted.

**Cause.** The readers' socket and the buffers' files are made once. Linux can't give a deleted file a name again, so both buffers would have to be replaced while they are in use.
Exiting would cure it, but would also end the rollouts of workers that nobody attaches to.

**Test.** `test_a_worker_whose_shared_memory_is_emptied_gives_pins_again` is expected to fail.
