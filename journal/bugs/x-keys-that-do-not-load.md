# A rotation cut off a node that could not load its new keys

Suspected from reading, and shown with real processes.

**How it showed.** With a dangling link in `keys/worker`, the worker kept its old keys after `rotate switch`. `status` said OK, `wait` said settled, and `rotate retire` went through.
The worker was then cut off until the link was removed.

**Cause.** The node told only its log and a counter of failures.

**Fix.** After two failed loads in a row, a node's status says `has_outdated_keys`, and a worker tells its relay too. `status` shows a risk, `wait` waits, and `switch` and `retire` refuse.
`--force` overrides that, as a node in the wrong hands could otherwise keep its keys by lying.

**Test.** `test_a_rotation_does_not_go_past_a_node_that_cannot_load_its_keys`.

**Cost.** Those two stages first collect the fleet's status. A worker's report has one byte more.

**Not covered.** A node whose files were never copied, or whose read hangs, has no failure to report. A publisher has no status. A stage that is run within two seconds of the failure may miss it.

**Trying to break it.** A tester's broken keys on a relay, a store and a worker each stopped the rotation until they were mended. Dead and frozen nodes stopped nothing, and old relays and workers rotated beside new ones.
But `switch` had come to fail if the operator's own keys were damaged, though it is what writes them again. It now skips the check then (`test_switching_writes_the_operator_s_own_keys_again`).
