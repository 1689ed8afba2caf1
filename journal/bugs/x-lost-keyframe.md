# A keyframe that every store had lost was never made again

Found by reading, and shown in the simulation.

**How it showed.** With a piece of the newest compacted keyframe gone from every store that had it, the head could not be rebuilt, though the older chain was whole.
The next publish then sent a keyframe, which releases every kept version.

**Cause.** A store compacts only what the log has not recorded yet, as copying is quicker.

**Fix.** When its repair finds something missing everywhere, a store compacts the pieces that it lacks of the newest keyframe.
A request for such a piece doesn't do that: compactions ask for pieces too, and could all wait for each other's turn.
Older keyframes are not made again.

**Test.** `test_a_keyframe_that_every_store_has_lost_is_made_again_from_the_older_chain`.

**Cost.** One compaction on each store, after such a loss.

**Trying to break it.** A tester found two gaps. With one store down and the piece rotten on the others, nothing was said to be missing, so publishing stopped.
A store now also makes again what has rotted on its own disk when the others don't supply it (`test_a_rotten_keyframe_is_made_again_though_a_store_is_down`).

**L17: the trainer came first.** A restarted trainer that found the rot itself heard "lost" from every store before any repair had ended, and sent a keyframe.
Now a store that is asked to hold a chain (`/replicate`) makes the piece again before it says so. That request is no compaction, so it can wait for one.
If the older chain doesn't give the piece either, the answer is still "lost", and a keyframe replaces the head.
The tests are `test_no_keyframe_replaces_a_chain_that_the_stores_have_yet_to_make_again` and `test_a_keyframe_replaces_a_chain_that_the_older_one_does_not_give_either`.
The first used to hold off all compacting again, and now holds off the repair. The cost: that one publish may raise `Unavailable` ("publish again"), and the next sends a delta.

**Trying to break that.** A trainer that found the rot first kept its old versions, also with a store down. With the older chain lost too, it sent a keyframe within 9 s. With every piece rotten on all three stores, `publish` took nine calls.

**H23: deleted, with a store down.** The tester found that such a piece was not made again, as only rot leaves a trace, so `publish` raised until the third store was back.
Now a repair that the others don't supply makes whatever it lacks of the newest keyframe, however that was lost, and skips what has been copied meanwhile.
The tests are `test_a_deleted_piece_of_a_keyframe_is_made_again_though_a_store_is_down` and `test_publishing_goes_on_with_a_store_down_and_the_keyframe_deleted_on_the_others`.
The cost: a store that lacks the keyframe and is cut off from the others may compact it, where it would have waited to copy it.

**Trying to break the fix of H23.** With one store killed, a tester's next publish was a delta after 3 to 4 s, whether one piece was deleted, all were, or one was deleted and one rotten.
With the store paused, `publish` raised once, and succeeded after 20 s. A bucket and a full disk were not tried.
