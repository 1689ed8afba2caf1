# T2: a woken relay whose sibling failed sent old deltas ahead of the new one

**How it showed.** A delta of 1.3 s took 48 s. Found by the reviews of transfer and of the promises.

**Cause.** All that was published since a relay's process started counted as new, and so crossed the link once the sibling was gone.
Its compaction fetched the same deltas.

**Fix.** From [the unlanded work](../unlanded.md): what a sibling held whole when it failed is old, and a compaction that lacks deltas waits for new versions.
The test then showed three more ways for those deltas to cross:

- A relay that woke placed standing requests before it had read what its sibling held. It now places none until it has.
- It went on fetching the versions that it had heard of as pending, whose manifests it did not have yet. Those are now dropped too.
- For one turn of the loop a sibling that had hung up still counted as up, while holding nothing, so the relay asked for its own share.

A relay also looks again every 5 s for old deltas to copy, since a sibling that was only slow may be back.

Three more were closed later:

- A sibling that froze was overdue 2 s before it was down, and meanwhile the relay asked for its own share. What a sibling holds now counts until it is down.
- A later compaction brought the missed deltas over the link. It now waits until a sibling has them again, so a relay whose sibling stays dead keeps its old keyframe until the next that is sent.
- A sibling might die before the relay had heard from it. The stores now keep [its last note](t1-parted-relays.md).

**Test.** `test_what_a_woken_relay_missed_does_not_hold_up_the_next_version_if_its_sibling_fails`.

**Cost.** If a relay fails when it holds a version whole, but before its sibling and the workers have it, the rest crosses only after a worker's stall of 5 s.
A lying relay can bring that about. Not measured.

**Trying to break it.** On real processes, a relay and a worker woke after 16 missed deltas, and the sibling was killed 1.5 s later. The next version
took 2 s, against 38 s before the fix. Killing a relay in the last 4 s of a dense delta cost no more than before, in three tries. The narrow case under
**Cost** was not hit, and no lying relay was tried.
