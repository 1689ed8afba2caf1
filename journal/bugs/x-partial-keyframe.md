# An abandoned keyframe without its first piece stayed on the disk

Found by reading, and shown in the simulation.

**How it showed.** After a restart, the pieces of a keyframe that could never be recorded took room until their version expired.

**Cause.** The collector knew such a keyframe by its first piece. But pieces are made side by side, and the first may also rot.

**Fix.** It goes by any piece that is held. Test: `test_a_keyframe_that_can_never_be_recorded_goes_though_it_lacks_its_first_piece`.

**Cost.** None.

**Trying to break it.** Planted pieces went from a real store and relay. Eight kills among compactions left no stray keyframe, and exports were exact.
