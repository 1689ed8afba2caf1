# Which versions are kept, and who may give them up

## The problem

Three things undid or lost what an operator would want after a bad update. The first was run, the second read, and the third run.

1. A rollback fenced the trainer off, `Fenced` ended it, and its restart took the fence back and published the bad weights.
2. A keyframe from the trainer released every version before it, and stores that were short of room released all before their newest keyframe.
   A run that diverges has large deltas, so it filled the disks just when its last good version was wanted.
3. With room for two keyframes and 40 deltas, and 1% more, a compaction that was slow once was deleted to make room for deltas. The chain only grows, so it never
   fitted again, and from version 95 every publish raised `NoSpace`.

## The hold

| Option | Why, or why not |
|---|---|
| Set it at the rollback's commit | The fence is what ends the trainer, about two minutes before the commit at 140 GB. The restart would fence the rollback off. |
| Name it by the version that is rolled back to | `after_rollback=1041` would stay in a script, and lift a second rollback to 1041. |
| **Set it with the fence, and name it by the version that the rollback makes** | Each has its own number. A rollback that fails leaves its hold, which is the safe side. |

A restore takes the hold from the last state that the stores saw. If they remember none, it goes by the label of the rollback's manifest.

## The chain before a keyframe

A trainer's keyframe has no base, so no manifest leads back from it, and its `total_bytes` starts again.

| Option | Why, or why not |
|---|---|
| One list of keyframes, each of the trainer's naming the head before it | `floor` would move back, and workers and relays use it to choose a route and to collect garbage. Each use would need a special case, or a region would fetch the older chain. |
| **A separate field, `ended`** | `floor` means what it did. A relay drops the field in one place, and a worker never reads it. |

It costs a keyframe and up to 40 deltas on each store for 20 versions. A trainer that sends only keyframes keeps 20 of them, unless `keyframe_every` is lowered.

## Full disks

Publishing for ever in bounded room and keeping the last 20 versions conflict only if the room is less than two keyframes and 40 deltas. At the head 41, with keyframes at 1 and 21,
the last 20 need only the second, so the first may go just when the third needs its room. Below that room we now stop, and `prune` is the operator's choice. The cost is that
a diverging run stops sooner on small disks: 20 deltas of a quarter of a keyframe need about 11 keyframes of room, where about 4 were enough to go on without them.

That sum has no slack, which showed three more ways to stop for good:

- A compaction named the head. One that began 4 versions late needed room for 44 deltas. It now names the version 20 after the last keyframe, or 19 before the head if that is later.
- A keyframe's size is guessed from the last one's, and deltas may fill the disk to the last byte around it. So they leave it 2% more.
- Large deltas bring a compaction forward, and a third keyframe may then fit where the deltas until the next release don't: with deltas of a twelfth of a keyframe, at the head 29.
  So an early compaction is left out if the disks have the promised room and no more. Smaller disks at first still made it, so that `prune` had a newer keyframe to keep ([see below](#what-an-independent-try-found)).

## A slow compaction

| Option | Why, or why not |
|---|---|
| More headroom | It only moves the limit. The 5% that there was gave a compaction 13 steps. |
| Only the trainer's writes respect the reservation | A store that refused a delta would fetch it as a repair, and delete its keyframe for that. |
| **On a store, all that is newer than the unfinished keyframe respects it, and the writer waits** | Publishing runs at the compaction's pace, and only once the room is used up. |

The writer asks for each remedy in turn: release what is old, finish the compaction, and give it up only if two stores have no room for it.
Stores can't choose for themselves, as one small store would give up the compaction of the two others.

A cluster that had already filled its disks with one chain has no way out within that room: a keyframe must exist twice before the chain may go. Compacting in place, range by range,
would be one, and was not built. With room for one more keyframe it compacts by itself.
