# Two things that a drain can't give (limits)

**Found by** reviews of the documents.

## A whole `drain_s` for a rollout that begins on a version that is already replaced

No rollout is cut sooner than `drain_s` after the worker has swapped to a later version. `tests/simulation/test_slow_engine.py` checks that for every cut. But one that waited for a slow load may *begin* after that swap.

With loads of 13 s, let version 3 come just after the load of version 2 has begun. Its own load must begin within 17 s to keep the 30. So version 2 can serve for 4 s at most.
A rollout on it either gets less than `drain_s`, or is not let in. If versions keep coming so, letting none in would serve nobody. See [T7](t7-full-drain.md).

## An answer at once for a short request, after a reader has pinned the new version

The old version may not answer, since the worker would go back ([W4](w4-pin-then-gateway.md)). The new one can't be loaded before the running rollouts have had their `drain_s`. So the request waits, as E3 says.
Only keeping the new version from readers until the drain ends would avoid it. That moves the same wait to them, and a reader that names the new version would still cause it.
