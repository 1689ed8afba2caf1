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

## What an independent try found

A tester who had not written this ran real stores, relays and workers under pins and rollouts, and compared each export and each pin with the trainer's own copy. No byte was wrong, and these held:

- A rollback past three keyframes and a new layout, with one store emptied, one on an old disk and one dead.
- The hold against a plain trainer, three ranks and the command, also after a restore, a second rollback, a rollback that was killed, and the loss of all but the bucket.
- Three ranks in the promised room and 1% more. A slow compaction held one delta back for 284 s, which is why B16 can't hold there. A stalled one raised `NoSpace` in 11 to 17 s,
  with `publish_timeout_s` at 10, and publishing went on by itself afterwards.

These did not:

| Found | Cause | Now |
|---|---|---|
| Seven dense steps ended publishing at the fifth, on disks with room for two keyframes and all their deltas (D21). | The room was judged as if all 40 deltas would be as large as the last. So the disks counted as too small anyway, and made a keyframe for each dense delta. | An early keyframe may be the second, which gives `prune` one to keep. A third needs room for 20 deltas of a keyframe's size. Judging by the mean so far would fail for deltas that grow. |
| Seed 4995 of the tier `protocol`, and then the real roles: the log and its restore named versions that every store had deleted. | etcd lost a release, and a commit that was under way made up the revision. | Within an epoch the oldest kept version never goes back, and a restore keeps nothing that any state has released. |
| After a rollback was killed, `status` and `Fenced` read as if it had worked. | The hold begins at the fence. | Both say that it has not finished. |
| `prune --keep 4` kept 3 after a restore. | It counted a number that the restore had skipped. | The log says how many were skipped. |
| `wait` returned with all stores on one machine. | It counted machines only for the older versions. | It refuses. |
| A store of the first format advised deleting the new log. | The elements that it reads had been dropped from the record. | They are back. |

The early keyframes' rule has a cost. At 140 GB on disks of 700 GB a third is never made early, so a worker that catches up during a spike has a longer chain to follow. In return such disks take five dense deltas
before `NoSpace`, where each used to cost two keyframes' room. Dropping a middle keyframe when room runs short would need no estimate, but readers learn of a release from the floor alone.

Two more seeds were faults of the simulation. In 3537 its sketch of a store signed a slow read that `Reader.vouch` replaces; a first repair of the sketch put that after its confirmation, and seed 5750 caught it.
In 18421 a store that lagged compacted on a lost log, by the usual rule, and the ledger blamed the restore for the release.

Left as they are:

- A rollback that follows a failed one with no version between has the same number. Only a trainer that was let in after the first, and has published nothing, can lift it.
- On disks of 3.5 keyframes, `prune` frees nothing after two dense deltas: a keyframe's own delta stays beside it, and the next keyframe has no room.
- Under a hold only rank 0 raises `Fenced` as it opens. The other ranks raise `Unavailable` at their first call.

## The design as built

**Rollback.** Versions only move forward. So a rollback takes the fence, and publishes the old weights as a new delta, which it codes
from what the stores keep. Its fence pins the keyframe that it reads in the log, so neither a compaction nor a full disk releases that.
What is older may still go. The fence also leaves a *hold* in the log, which bars publishers until it is lifted, or a restarted trainer would undo the rollback.
