# S9: two messages from a store froze a relay for 30 s

**How it showed.** A store named a pending version of the largest size that the field allows, and announced all of its pieces. One turn of the
relay's loop then took 30 s of CPU under the meter, so its workers were cut off though the other stores were honest. Found by `tests/fuzz/test_costs.py`,
on its first run.

**Cause.** All half a million items of the standing request became owed in one go, and each copied three bitmaps of 64 kB. Nobody signs either message,
so that was work in proportion to a claim.

**Fix.** A standing request covers at most 4,096 ranges, which is half a TB, and its items become owed 1,024 at a time.

**Tests.** `test_a_source_costs_little` and `test_a_version_that_is_claimed_to_be_huge_falls_due_a_part_at_a_time`.

**Cost.** Pieces beyond half a TB wait for their announcement. Not measured.

**The fuzzers** had looked only for errors. Their nodes now run under a meter (`tests/fuzz/metered.py`), and fail if one turn of the loop takes 2.5 s of
its thread's CPU time, or if they allocate 128 MB. `test_costs.py` sends each kind of message with every field at its limit, from each role, and also
fails unless the node's memory levels off. It leaves out the trainer's own routes, the gateway's (see [S4](s4-costly-body.md)), and reports to the
monitor, which takes at most 32 MB of one.

At first it would also have passed if a node had hung up on every message unread, or if a route had been renamed or closed to its role. Now each kind must be taken once, and each
request must reach a handler. It still misses a leak of under 300 kB for each batch, and memory that Python doesn't trace.

**Trying to break it.** A tester only read the fix, and reported no way round.
