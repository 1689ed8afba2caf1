# A keyframe that every store had lost was never made again

Found by reading, and shown in the simulation.

**How it showed.** With a piece of the newest compacted keyframe gone from every store that had it, the head could not be rebuilt, though the older chain was whole.
The next publish then sent a keyframe, which releases every kept version.

**Cause.** A store compacts only what the log has not recorded yet, as copying is quicker.

**Fix.** When its repair finds something missing everywhere, a store compacts the pieces that it lacks of the newest keyframe.
A request for such a piece doesn't do that: compactions ask for pieces too, and could all wait for each other's turn.
So a publish that comes before the repair has ended still sends a keyframe. Older keyframes are not made again.

**Test.** `test_a_keyframe_that_every_store_has_lost_is_made_again_from_the_older_chain`.

**Cost.** One compaction on each store, after such a loss.
