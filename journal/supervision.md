# One address that ended a region

A worker gave its address as `[..]:1`. The type admitted it, the relay named it as a feeder, and
Python's resolver raised `UnicodeError`, which is no `OSError`. The loops outlived only the errors
that they expected, so 6 of 6 workers exited within 10 s, and 25 of 32 within 30 s.

The fuzzers had missed it for two reasons. They damage bytes, so they mostly test that a decoder
refuses. And they look at the node that gets a message, while this one did its harm two nodes later.

## The address

The client now takes that error, like any other from connecting, to mean that the peer can't be reached.
We first also put the grammar of IPv6 into the type, and took it out again. It protected nobody, since a
worker can as well give a well-formed address that leads nowhere, and every mistyped address in
`cluster.toml` was answered with a pattern of over 1,000 characters. The configuration checks its own
IPv6 addresses instead.

## What a node does about a bug

| Option | For | Against |
|---|---|---|
| Exit, and be restarted | No state survives. | Every worker gets the same message, so all exit together. Each drops its buffers and its engine, and the region starts cold. |
| Catch more kinds where they arise | Precise. | It mends the one case that is known. |
| **Report it, and start the loop again** | Rollouts go on from the buffer that was verified. | It could hide bugs, and a loop may resume on state that was left half changed. |

We took the third. Carrying on is safe for the bits, because no promise
rests on a loop finishing: a version is hashed before its swap, and a rollout needs a recent signed read.
A worker whose loop keeps failing goes stale and says so. The engine's loop holds a pin, so it cuts its
rollouts and refuses new ones before it starts again.

So that nothing is hidden, each such error is logged with its traceback and counted, an alert fires, and
every test with a cluster, the simulation and the fault campaign fail on one.

Three more ways to lose an error or a node turned up on the way:

- A task that nobody waited for any more had its error marked as seen, whatever it was.
- A cancellation that leaked from a shared task would have ended the node with status 0.
- An error during the cleanup of a cancelled loop replaced the cancellation, so the loop went on.

## Fuzzing by type

`tests/fuzz/values.py` reads a message's type and makes the worst values that it admits, so it needs no
list of messages. `tests/fuzz/hostile.py` runs a real worker, relay or store that puts such values in
a few fields of what it sends, and refuses some requests with a random status. The rest of each message
stays true, so the lie is used and passed on. Whole false reports also go through the survey to
`status`, `log`, `explain`, the metrics and the page's JSON, and generated addresses go to both ways of
connecting and to Prometheus's list of targets.

With the address bug put back, it finds it from a lying worker and from a lying relay, in under 20 s. It
also found that the same address broke the monitor's list of targets for all workers, that aiohttp lets
the resolver's error through too, and that `status` printed the control characters in a store's hash
of the head.

It leaves out the signed state of the log, in which a store's lie can stall the fleet by design, and
the messages between a trainer's ranks. The page's script is tested apart, in a browser.
