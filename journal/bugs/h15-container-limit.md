# H15: a worker ignored its container's memory limit

**How it showed.** With a limit below two buffers, the kernel would kill the worker at each start, and nothing would say why. A larger model would
kill a worker that was serving. Found by the review of weakened promises.

**Cause.** The worker asked only the file system for room. A cgroup counts shared memory too, and beyond its limit no allocation fails.

**Fix.** If its buffers are in memory and not on a disk, the worker reads the limit of its cgroup and of those above it before each allocation. One that can
never hold two buffers, 2.5% for pieces and 100 MB stops a new worker with that figure, and a worker that has a version serves on and says so.
If the limit is high enough but the memory is in use, as by an engine, the worker waits and says so.

**Tests.** Three in `tests/worker/test_host_limits.py`, for both versions of cgroups. They imitate the kernel's files: no real limit was set.

**Cost.** Swap is not counted, so a worker that ran partly in swap is now refused. What an engine allocates later can still pass the limit.

**Trying to break it.** A tester only read the fix, and reported no way round.
