# Sharing a small disk between publishing and compaction

**Problem.** With a 12 GB model and 24 GB free on each store, a background compaction filled all three disks, and `publish`
then failed with `NoSpace`, though the disks had room for many more deltas. `status` said nothing about disks. The same fault had
four relatives. The trainer could fill only 70% of `disk_limit_bytes`, because the rest was kept for compaction. The older keyframe,
which the head doesn't need, was never given up. The trainer answered a stalled compaction with a keyframe that had no more chance of
fitting. And a relay kept half a keyframe while new deltas found no room.

**Options.**

1. *Keep a fixed share for compaction*, as before. It can't see the file system, and takes room from publishing whether or not a keyframe fits in it.
2. *Compact in place*, deleting each old piece as its successor is made. It needs almost no room, but then no whole chain exists on two machines in between.
3. *Reserve with `fallocate`.* A real reservation holds against other programs, but also against our own publishes, which must always win.
4. *Reserve in the archive's accounts, and let required writes ignore that.* This was chosen.

**How it works.** A compaction starts only if its whole keyframe fits and leaves 5% of the disk free. Its size is guessed from the last
keyframe, and a guess that proves too low is remembered. Each piece checks again that the rest still fits, which also notices other
programs' writes. If it doesn't, or if a required write finds no room, the unfinished keyframe is deleted.

A finished keyframe can't be deleted so, because the store may have vouched for it. Nor can the older chain, because the log says that it is
kept. Both are released by a change to the log. No store makes that change for its own sake, or one bad disk would cost the cluster its
history. It is made when fewer than two stores have room, for a publish or for a compaction, and the older chain goes only after two
machines have confirmed the head's. The unrecorded keyframe is released by naming the head for compaction in its place. Clearing the name
was rejected: the same version could be named again, and then be recorded on the word of a store that had deleted it.

**Measured.** Versions published before `NoSpace`, with a 20 MB model, a keyframe of 13.3 MB, deltas of 0.23 MB and `keyframe_every = 10`.
Each figure is one run on one machine, stopped at 100 versions.

| Each store has room for | Bounded by | Before (334e68c) | After |
|---|---|---|---|
| 1.7 keyframes | a tmpfs | 12 | 37 |
| 1.7 keyframes | `disk_limit_bytes` | 11 | 40 |
| 2.6 keyframes | a tmpfs | 22 | all 100 |
| 2.6 keyframes | `disk_limit_bytes` | 13 | all 100 |

At 1.7 keyframes the disks ended 99 to 100% full, and held no piece of a compacted keyframe. This has not been run again at 12 GB.

**What is left.**

- Nodes that share a file system don't see each other's reservations, and one's unfinished keyframe doesn't give way to another's write
  until it writes its next piece.
- A quota that `statvfs` doesn't show is found only by running into it, so a compaction is begun and deleted repeatedly.
- A relay whose keyframe gives way while it is being sent lets the rest cross the link, once.
