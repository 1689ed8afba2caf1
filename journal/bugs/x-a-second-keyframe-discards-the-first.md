# A second keyframe threw away the crossing of the first

**Found by** an independent test of the core.

**How it showed.** The trainer published a keyframe when the one before it had crossed by three quarters. That one was due after 97 s, and workers had nothing new for 127. With a delta in place of the second keyframe it took 62.

**Cause.** The relays did finish the first keyframe. But a worker's bootstrap always worked towards the newest head, and `EndedChain` let a node finish an ended chain only if it was on its way by deltas.

**Fix.** A worker also finishes an ended chain of which it is gathering a version, from the keyframe or from peers. That is half of [the rule for a bootstrap's goal](x-new-worker-waits-for-a-crossing-head.md).

**Tests.** `test_a_keyframe_that_has_nearly_crossed_is_not_given_up_for_the_next` on real processes, and `test_a_keyframe_is_not_given_up_for_the_next` on virtual time.

**Cost.** If the first keyframe is lost, the worker turns to the second after 10 s without a piece. It waits 30 s if no piece of the second has reached it either, since one piece may need seconds.
A worker that had not begun the first keyframe when it heard of the second still skips it, as does one that would be over 3 behind.
