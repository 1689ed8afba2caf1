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

## The design as built

### A full disk

A compaction reserves room for its whole keyframe before it starts. On a relay it gives way to deltas, and a relay that is full evicts its oldest versions.
On a store the deltas wait for it instead, because the chain only grows, and the keyframe might never fit again.

A publish that finds no room first has the stores release what the last 20 versions don't need. Then it waits for the compaction, and it gives that up only if
two stores have themselves said that they have no room for it. Only `weightrelay prune` releases more.

One store may be smaller than the others. If it has no room for the newer keyframe, or to repair the head, it drops its own copy of the older chain, once two other machines
have vouched for all of that chain. Nothing is deleted on the word of a store that is rotting, or that is about to delete the same.

### Rot

Disks and memory rot. Every read from disk is checked, stores reread everything now and then, and they fetch what they
lack from each other. A store renames a file that fails a read to `damaged-NAME`, since the fault may pass and this be the last copy. It
doesn't count until it is read intact or replaced. A piece in a pack is set aside by an empty file of that name, so the rest of the pack still counts, and a good copy is written into its place.
Workers read the buffers that are in use against their checks.
A worker asks its peers for a bad chunk, and its relays only if no peer has supplied it within 5 s.

### A hung disk

A store whose disk has finished no read, or no write, for `publish_timeout_s` while one was waiting says that it is not
ready. Whoever is waiting for it then turns to the others, as if it had died. A relay does so after `stall_s`, and turns
the other relays away meanwhile, so they take its share.
