# T17, refuted: no peer had the pieces that the relay sent

**How it showed.** With one seed in 20, relays sent 7 pieces of a keyframe while 13 of 19 workers joined at a compaction. The test expected none.

**What we found.** In that run the version had a new layout, so the peers' snapshots of its base were of no use. No worker held any of the 7 pieces when it was sent, and
together they were less than one copy. They went to a worker that was two versions behind, and not to a new one. The test was wrong to expect none.

**Test.** `test_new_workers_take_a_version_that_has_just_been_compacted_from_their_peers` now waits for a version that keeps its layout, and still allows no piece.
`test_many_new_workers_feed_each_other_…` has the new layout. One copy is not a bound there: of 24 runs with 3 or 13 new workers, four took two to four, mostly for workers
that were two versions behind. With 13 new workers, the test allows the two relays two copies in all.
