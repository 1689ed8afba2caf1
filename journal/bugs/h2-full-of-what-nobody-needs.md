# H2: publishing stopped for good on disks full of what nobody needed

In each case every `publish` raised `NoSpace`. Found by the reviews of durability and of weakened promises.

| What filled the disk | Cause | Fix |
|---|---|---|
| The older chain, on a store that was a version behind when another was lost. | The chain was released only once two stores held the head, and the second had no room for it until then. | It is released once two hold the newer keyframe, which is all that takes its place. |
| The same, on a store that lacked the newer keyframe too. | That store could never become the second to hold it. | When a publish has no room, such a store deletes its own copy of the older chain, once another has vouched for the keyframe. |
| A failed attempt, on a store that had missed some versions. | It takes the chain's manifests to tell what is garbage, and there was no room to write them. | A manifest that finds no room is kept in memory. It counts as a copy only on disk, as before. |
| A keyframe of the head, which only one store had room for. | A compaction was given up by naming the head in its place, which did nothing if it was the head's. | The log clears the name, and records the head's number in `given_up`. No version up to that is named again, so a store may delete such a keyframe on the word of a state however old. |

**Tests.** `test_the_older_chain_gives_way_on_a_full_store_that_has_fallen_behind`, `test_a_store_needs_no_room_to_delete_a_failed_attempt`
and `test_a_keyframe_of_the_head_that_only_one_store_has_room_for_gives_way_too`. One line of
`test_a_keyframe_may_be_deleted_only_once_it_can_never_be_recorded` demanded the last bug. It now holds the same rule for the head too.

**Cost.** After a publish has found no room, compaction waits for the next version. In the second case the versions before the newer
keyframe go, and until the copy has been made one machine holds the rest: otherwise repair could never finish. The log's record has a new
last field, which older records lack and may.

**Trying to break it.** On disks of 2.4 and 3 keyframes, with stores killed and wiped, 114 publishes all succeeded.
