# An engine that needs 14 to 15 s to load missed the 30 s, and so could a quicker one

**How it showed.** Promise 10 admitted it for loads of over 14 s. With the real loader on virtual time, loads of 14.8 s made a version wait 40 s. Quicker engines
failed too: loads of 12 s gave 38 s when the next version was slow to come, and loads of 9 s with builds of 3 s gave 31. Found by reading the guarantees, and then by that test.

**Cause.** There were three.

- A version counted as lost 2 s before it was, and then the drain was a whole one.
- Before a load the worker waits for the head, for up to 10 s. That wait ignored the version that it had, and that was due.
- The drain used up all the time to spare, though an engine that maps its buffer lets the next version be built only after it.

**Fix.** Both waits go by one figure: the time until a load must begin, for the oldest version that can still be in time. The drain may take 30% of it, and the
wait for the head 90% of the rest. The drain still lasts until `drain_s` after the engine's version was replaced. A builder that a drain has kept waiting gets as long as that drain.

**Impossible beyond 15 s.** An engine has room for one version, and neither vLLM nor SGLang can be stopped in a load. A version that is published just after a load has begun is
served after that load and its own. Putting a load off only moves that moment.

The time to build a version counts too, twice, since a load holds one of the two buffers: a version may just miss a load, and the next can be built only after that load. On virtual time the
30 s held whenever a load and two builds took 15 s or less, for builds of up to 4 s. With builds of 5 s, commits as little as 5 s apart and whole drains, an engine that maps its buffer leaves the cores too little time.

**Still open (T23).** In that model, with versions 5 to 35 s apart: 39 s for loads and builds of 5 s on an engine that maps its buffer, and 34 s for builds of 11 s.
A third buffer would end the wait, but the memory that a worker may use has room for two.

**Tests.** `tests/simulation/test_slow_engine.py` publishes 300 versions at random times, beside rollouts that never end. It replaces the test of [T7](t7-full-drain.md)'s formula.

**Cost.** Requests that waited through a load, whose version has been replaced meanwhile, may be cut sooner: with loads of 9 s after 3.6 s and not 10, and at once with loads of nearly 15 s.
With an engine that maps its buffer, a swap that has had a long drain may pause for as long again if the head is still on its way.

**Trying to break it.** On real processes, with loads of 12 and 14 s and rollouts that never end, the longest of 24 versions waited 29.8 s. None was cut early.

**The edge is a cliff.** With other random draws, loads of 14.8 s and builds of 0.1 s once made a version wait 47 s. That is T23 too: a load begins on a thread, which the simulator
delays by up to 0.2 s, so that load took 14.9 s. Of 60 seeds, 3 missed with loads of 14.8 s, by up to 19 s. None did with 14.6 s, where the delay still fits.
Just past the edge, one of two versions must be late. The worker keeps the older in time, and the newer then waits for that load, a whole drain and its own load.
Waiting for the newer one's build would have made the older only 0.1 s late, but the worker can't tell a build that is about to end from one whose pieces are slow to come.
