# H3: a hung disk kept a worker from every swap

**How it showed.** A worker's write of its high-water mark never returned, and 45 s later it still said "building version 2". Found by the review of the worker.

**Cause.** The build waited for that write with no limit, though a write that fails was already tolerated. The process could not have stopped either.

**Fix.** The mark is written on a thread that nothing has to wait for, one write at a time, and a swap waits a second for it at most.

**Test.** `test_a_worker_whose_disk_hangs_swaps_and_stops`.

**Cost.** While the disk hangs, each swap is a second late and logs a warning. The mark on disk is then an old one, which promise 3 allows for.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.
