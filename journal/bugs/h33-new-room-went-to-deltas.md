# The room that an operator made went to deltas, and never to the keyframe (H33: K60, J31)

**How it showed.** We followed each `NoSpace`'s advice in simulation, on disks with room for 1.3, 2.2, 2.7 and 3.5 keyframes, and with deltas of four sizes.
In all twelve cases with large deltas, the error came back within a few versions, and asked for another keyframe's room each time.

**Cause.** A compaction that found no room was given up, and the next can be named only after another commit. So what `prune` or the operator had freed went to that delta, and the keyframe again didn't fit.

**Fix.** A store gives a compaction up only if that frees room on its own disk, or if a rollback is under way. Otherwise it stays named, and gets the new room first.

| Ten deltas that rewrite every weight, in room for | Times that room was added, before | After |
|---|---|---|
| 1.3 keyframes | 10 | 3 |
| 2.2 | 9 | 2 |
| 2.7 | 9 | 2 |
| 3.5 | 8 | 1 |

From then on, `prune` was enough.

**Test.** `test_the_room_that_an_error_asks_for_goes_to_the_keyframe`.

**Cost.** The call after a remedy may be refused once more, and then names `prune`.

**Left.** Disks that one chain has filled still need more room: see [the design that was not built](h33-a-compaction-given-up.md). A delta that comes within a second of the new room may still get it first.
