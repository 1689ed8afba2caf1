# A store with a smaller disk filled up with the kept keyframes

**How it showed.** After twelve large steps, a store with room for 6.5 times the weights held versions 1 to 6 and took nothing newer, and
`wait` never returned. Found by a tester who tried to break [the fix for a diverging run](x-diverging-run.md), which caused it.

**Cause.** The two larger stores had room, so the log released nothing. The small one gave up its older chain only for a publish that
had found no room.

**Fix.** When the repair of the head finds no room, the store deletes its own copy of the older chain. The log still keeps those versions,
so two other machines must first vouch for the head, the whole chain and each keyframe, and no rollback may have pinned it. `wait` accepts
a store that has no room for the older chain while two machines hold that, and otherwise says so.

**Tests.** `test_a_smaller_store_leaves_the_older_versions_to_two_others_and_keeps_up` and
`test_a_store_with_no_room_for_older_versions_may_leave_them_to_two_machines`.

**Cost.** The older versions then have two copies, not three, until the store has room for them all. A store's `/status` has a new field,
`lacks_room_for_older`. The time that vouching takes was not measured.
If a large store dies while the small one is nearly full, one publish still waits for the dead one before the log releases the older chain,
as with any full disk: 16 s with a `publish_timeout_s` of 15 s.

**Trying to break it.** With two small stores, wiped, rotten and dead vouchers, rollbacks, restores and some 400 publishes near the disks' limits, no kept
version was found on one machine alone. Two bugs were found, and e7a5425 had neither. With two smaller stores of unequal size, one stays behind the head
(H17). And with a large store dead, a nearly full small one makes a rollback fail (H18). Both come of keeping [a diverging run's](x-diverging-run.md)
good versions, which stays, since losing those was worse. [Both are fixed](h17-h18-unequal-stores.md), as are
[two ways to delete on a bad word](x-bad-vouchers.md).
