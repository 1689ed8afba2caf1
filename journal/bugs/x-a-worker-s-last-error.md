# A worker's fatal error stayed in its own log

**How it showed.** A worker with too little shared memory exited at each start, and `status` showed it as silent, just like a preempted host.

**The fix.** The worker tells its relays any error that ends it, and `run` tells them of a signal that killed it. A relay keeps that reason until the worker serves again.
Keeping it only until the next start would have hidden it for most of a crash loop, since an engine takes minutes to fail and seconds to restart.

**A wrong guess.** We first sent it as an ordinary goodbye. But a goodbye ends a first host's lease, and the error may be that the same worker is already running. So the reason changes nothing but what `status` prints.

**What is left.** A worker that can't read its configuration or its keys can't reach a relay, and a relay that restarts forgets the reason until the next failure.

**Tests.** `tests/relay/test_failures.py`, `tests/machine/test_announcing.py`.
