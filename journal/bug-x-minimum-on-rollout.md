# `/rollout` ignored a minimum version

**How it showed.** A request to `/rollout` with `X-Min-Weights-Version` was answered by an older version. Found by a tester of the gateway.

**Cause.** Only the gateway's routes read the header.

**Fix.** `/rollout` waits for that version too, for up to 30 s, and then refuses.

**Test.** `test_a_rollout_waits_for_its_minimum_version`.

**Cost.** None.
