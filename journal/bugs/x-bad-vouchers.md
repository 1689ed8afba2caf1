# A full store deleted its copy on a word that was worth nothing

**How it showed.** Suspected by a reader of [the fix for a smaller store](x-smaller-store.md), and then forced in the simulation. In both cases kept versions were left
on one machine alone.

- Two full stores vouched for each other, and both deleted the older chain. The first had to be slow to delete, and to find room for the head meanwhile.
- A store that had found damage on its disk vouched for a piece that had rotted too, and a full one deleted its good copy.

**Cause.** A store vouched for whatever its folder listed at that moment.

**Fix.** A request now says whether copies will be deleted on the answer: by a full store, a release or a compaction. A store declines such a request while it suspects
rot, and for the older chain from before it asks others until it has deleted that. So of two stores that ask each other, one at least is declined.

**Tests.** `test_two_full_stores_do_not_each_delete_on_the_word_of_the_other` and `test_no_copy_is_deleted_on_the_word_of_a_store_that_is_known_to_rot`.

**Cost.** With one store down and another rotting, nothing is compacted or released until a pass of the scrub has been clean. `/replicate` has a new last field.

**Trying to break it.** Two random runs of about 150 versions, with unequal stores, rot, kills, wipes and rollbacks, lost nothing.
