# W32: a pin with a hash skipped admission

**Found by** two independent tests, of the workers and of the record of clients' requests.

**How it showed.** A whole-model worker granted `pin(version=1, hash=)` after it had served version 2, and granted version 2 while it was cut off and 5 behind.

**Cause.** Any pin with a hash was taken for a later stage of a rollout that a first host had admitted. Nothing checked that there was such a rollout, or even a replica.

**Fix.** `Admission.admit_exactly`. On a whole-model worker it is admitted as any other pin. A later host asks the first (`/replica/pin`), which
lets it through only while a rollout has that version pinned there, and otherwise admits it as a new one. A spare is refused. The same rule holds on the first host itself: at first it was always a new
rollout there, which an independent test showed to refuse a second stage after a swap.

**Not taken.** Skipping admission on every later host, as the review proposed: a stale replica would still have granted pins there. Listing the pinned versions in each order saves the round trip,
but an order is up to a second old, and would be sent again at each pin.

**Test.** `test_a_pin_that_names_its_hash_is_admitted_like_any_other`.

**Cost.** One round trip within the region for each pin on a later host. Protocol 3.

## Two faults in the rule for later stages

**Found by** an independent test of the core.

| How it showed | Cause | Fix |
|---|---|---|
| While any program kept a pin on the first host, a replica that was cut off and 5 behind granted new pins that named their hash. | A later stage was not checked for freshness, and a new rollout sends just what a later stage does. | Both must be fresh, on the first host and on their own. Only a drain and a handover still let a later stage through. |
| A second stage was refused after a swap, though the first still had its pin. | That first stage had begun beside another rollout, and so counted as a later one. | For a stage on another host, any pin on the first counts. |

**Test.** `test_a_later_stage_needs_any_pin_on_the_first_host_and_a_fresh_replica`.

**Cost.** A running rollout fails if its replica turns stale before its last stage has its pin.
