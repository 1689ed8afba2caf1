# A second keyframe threw away the crossing of the first

**Found by** an independent test of the core.

**How it showed.** The trainer published a keyframe when the one before it had crossed by three quarters. That one was due after 97 s, and workers had nothing new for 127. With a delta in place of the second keyframe it took 62.

**Cause.** The relays did finish the first keyframe. But a worker's bootstrap always worked towards the newest head, and `EndedChain` let a node finish an ended chain only if it was on its way by deltas.

**Fix.** A worker also finishes an ended chain of which it is gathering a version, from the keyframe or from peers. That is half of [the rule for a bootstrap's goal](x-new-worker-waits-for-a-crossing-head.md).

**Tests.** `test_a_keyframe_that_has_nearly_crossed_is_not_given_up_for_the_next` on real processes, and `test_a_keyframe_is_not_given_up_for_the_next` on virtual time.

**A failed attempt.** The worker gave the first up after 10 s without a piece, once a piece of the second was announced. But relays end their shares at different times, and on real processes the last piece came 0.5 s too late.

**Cost.** If the version that it is gathering is lost, a worker turns to the keyframe that replaces it only after 20 s without a piece. The relays fetch that meanwhile.
A worker that had not begun the first keyframe when it heard of the second still skips it, as does one that would be over 3 behind.
