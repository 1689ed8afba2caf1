# H17 and H18: stores of unequal size

Found by a tester who tried to break [the fix for a smaller store](x-smaller-store.md). Both need large deltas.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| H17. Of two smaller stores, one stayed behind the head for good. | It may delete the older chain only if two others hold it, and the other small one had no room. No publish failed, so nothing was released. | If a store that is asked to vouch is full too, the log releases the chain. | `test_the_older_chain_is_released_once_a_second_store_has_no_room_for_the_head` |
| H18. With a large store dead and a small one nearly full, a rollback failed with `NoSpace`. | Its pin kept every keyframe, also those before the one that it reads. | Whatever is before the pinned keyframe may go, once two machines hold that. | `test_a_rollback_makes_room_by_releasing_what_is_older_than_the_chain_that_it_reads` |

**Cost.** With two stores short of room, the older versions now go before a publish has failed for it, even if the third has room to spare.

**Trying to break it.** A rollback into the oldest kept chain still raises `NoSpace` there, and loses nothing. It has nothing older to release, and giving up the chain that it reads was [L6](l6-rollback-without-room.md).
That refusal is what D23 promises of full disks, and `test_a_rollback_that_has_no_room_keeps_the_version_that_it_reads` demands it.
Two random runs of about 150 versions, with unequal stores, rot, kills and wipes, failed nothing else.
