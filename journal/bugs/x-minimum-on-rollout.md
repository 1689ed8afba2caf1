# `/rollout` ignored a minimum version

**How it showed.** A request to `/rollout` with `X-Min-Weights-Version` was answered by an older version. Found by a tester of the gateway.

**Cause.** Only the gateway's routes read the header.

**Fix.** `/rollout` waits for that version too, for up to 30 s, and then refuses.

**Test.** `test_a_rollout_waits_for_its_minimum_version`.

**Cost.** None.

**Trying to break it.** Ninety requests waited at once for versions 2, 3 and 99. The first two kinds got just those, the third a 503 after 30 s, and a
request with no minimum was not held up. Headers that are negative, empty, huge or no number are a 400.
