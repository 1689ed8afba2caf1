# A pin's small file, kept open, reserved the weights

**Found by** a review of [an earlier fix](w43-a-pin-s-path.md), which caused it. A worker with room for two buffers could not build the next version.

**Cause.** One watch stood for all of a pin's files.

**Fix.** The weights and the small files are watched apart. If only a small file is in use, the buffer gets new small files and keeps its weights.

**Test.** `test_only_a_use_of_the_weights_reserves_them`.

**Cost.** One more folder and watch as such a pin ends. Not measured.
