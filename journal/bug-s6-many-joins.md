# S6: a worker that joined 40 times stopped its region

**How it showed.** Found by the review of security. No version was served in 90 s.

**Cause.** The tracker dealt seeds, peers and help to connections, and a worker can open any number.

**Fix.** It deals them among the hosts that connections come from. If all come from one host, it goes by connections as before.

**Still open.** An attacker that shares its victims' address still wins, since they also share one certificate. A tester showed that one with 40 addresses does too. Only a credential for
each worker would tell them apart, or a tracker that knew who had really passed a piece on.

**Tests.** `test_a_host_that_joins_many_times_…` in `tests/protocol/test_tracker.py`. The last two tests there show what is open.

**Cost.** None with one worker on each host, or with all on one. A host with few workers is seeded as often as one with many, and with
several on each host a relay may help more stalled workers at once. That was not measured.

**Trying to break it.** See what is still open, above.
