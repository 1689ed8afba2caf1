# A state with a keyframe beyond its head raised a bare `ValueError`

**How it showed.** Three targets of `make fuzz` met it within 20 s.

**Cause.** Releasing old chains assumed that one is left. Only a forged state has none.

**Fix.** It raises `Corrupt`.

**Test.** `test_keyframes_from_beyond_the_head_are_corrupt`.

**Cost.** None.
