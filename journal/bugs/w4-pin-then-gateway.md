# W4: a client of `attach` and the gateway saw the version go back

**How it showed.** One client pinned and called the gateway in turn, while the engine checked a new version, and saw 2, 1, 2, 1. Found by the
review of the worker.

**Cause.** A pin has the buffers' version and a request the engine's, and the two shared no mark.

**Fix.** The newest version that a pin (or `/rollout`) has had is the minimum of every later request. By that alone, one pin on a version that the
engine then skips would stop the engine's requests until the next version, on every worker. So a pin waits for the engine's check, and is refused while
the version is skipped. A pin that is taken during a load can't wait for a check. If its version is skipped after all, the worker reports itself stale.

A review of this fix found that a refusal was forgotten when an older version began to load, so that a pin could still get the skipped one. It now stands
(`test_a_skipped_version_is_given_to_no_reader_while_an_older_one_loads`).

**Tests.** `test_the_engine_serves_nothing_older_than_a_reader_has_had` and `test_a_version_that_the_engine_may_yet_skip_is_given_to_no_reader`.

**Cost.** Availability, and only on a worker that has an engine and is also pinned. A pin waits for the engine's check, for up to `lease_s`, and readers
no longer get a skipped version. A request that follows a pin may wait for one more load. Neither was measured.

**Trying to break it.** No version went back in 4,600 requests and 1,700 pins, under hung checks, failed loads, skipped versions
and kills. By reading, the tester found that a refusal was forgotten during the next load, which is now fixed.
