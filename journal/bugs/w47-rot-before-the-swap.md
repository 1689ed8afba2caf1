# W47: a replica's host could swap to bytes that had rotted after their last check

**Found by** the simulation. Its check was then weakened, which a review of the tests pointed out.

**Cause.** A staged version was read again only if it had waited over a second for the other hosts.

**Fix.** It is read again after any wait, so nothing is awaited between the last pass and the swap, as on a whole-model worker. The simulation no longer puts off a fresh flip.

**Tests.** `test_what_rots_while_a_version_is_staged_is_never_served`, which no longer moves the clock, and the tier `replicas`.

**Cost.** One more pass over its part on the first host before the swap, and one on each later host after it, which rollouts of the new version wait for. Hosts that waited over a second paid that already. Not measured at full size.
