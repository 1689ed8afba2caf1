# Packs

## The problem

A server spends about a millisecond of Python on a piece, whatever its size. A delta of 1 TB has 24,612 pieces of 440 kB, and the link leaves 0.37 ms for each.
At 141 GB [the five servers were the bottleneck](where-the-time-goes.md), and a store spent 16 processor seconds on a delta. Pieces can't simply grow, since a host of a replica must fetch at most 1.2 times its part.
So a piece stays what a host selects, and a *pack* becomes what a server handles.

These spikes on cd62d906 decided that. Each is 4,096 pieces of 440 kB into one real store on 4 busy cores, twice.

| | Seconds | The loop, ms a piece | All threads, ms a piece | 1 TB (projected), s |
|---|---|---|---|---|
| A message and a file for each piece | 6.5, 6.6 | 1.13 | 2.6 | 39 |
| Only a segment file | 4.5, 5.0 | 0.61 | 2.0 | 28 |
| Only 16 pieces in a message and a handover | 4.3, 4.4 | 0.12 | 2.2 | 26 |
| 16, with one signature | 3.9, 4.0 | 0.11 | 2.0 | 24 |
| 16, with one direct write and sync to a segment | 2.1, 2.3 | 0.06 | 0.9 | 13 |
| 16, with both | 1.9, 2.1 | 0.06 | 0.7 | 12 |

One signature gains only a tenth, and a host could then no longer check one piece alone, so pieces keep theirs. Relays need packs even more than stores do.
Two took 3.6 to 4.0 s for 1,824 such pieces at 5 Gbit/s, 2.3 to 2.6 s when they served from memory, and 1.64 s when the same bytes also came in pieces of 7 MB.

## The design of the whole

**Format.** A pack is an index, which lists the position and size of some pieces of one series, and a body, which is those pieces end to end. It has at most 32 pieces and 8 MiB. A longer piece or a manifest is a pack by itself.
The index is not signed and need not be: each piece says what it is under the trainer's signature, so a false index can only fail a check. Any subset of a pack is therefore a pack too.

**Name.** A stored pack is named by its attempt and its pieces. No manifest, seal or log refers to a pack, so those formats don't change, and two nodes may hold the same pieces in different packs.
Everything that must be right is still said of pieces: what is held, announced, missing, damaged or garbage.

**Closing.** A pack closes when it is full, or 2 ms after its first piece. While four of a rank's packs are unconfirmed, the next stays open until it is full or one of them is confirmed, as in a group commit.
A timer alone would not do: at 141 GB a rank makes a piece every 20 ms, so any timer short enough for a small model would send each piece alone, just when the stores are behind.

**One bulk protocol.** A subscription's request and reply each name a bitmap of pieces where they now name one. A reply is a pack. An upload is the same reply in the other direction, after the store has said that it has room,
and a read by `export` or a resuming trainer is the same request without a subscription. `storage/requests.py` and `storage/items.py` then go.

**Announcement and the link.** Announcements stay bitmaps of pieces, and change once for each pack. Standing requests now deal pieces among stores and relays by their index, which would split every pack six ways.
They must deal whole packs, by the `turn` of the first piece. The three stores agree on that, since the trainer sent them the same packs. A relay asks for whatever is overdue by bitmap, so a store that holds other packs costs time and nothing else.
The scheduler counts one request for each pack, and its deadlines go by bytes.

**From a relay to a host.** A relay checks a pack in one job, keeps its one buffer in memory, and forwards that buffer to the other relay. For a host it intersects the pack with the host's bitmap, and sends those views in one message, with one gathered write.
A rank's pack holds neighbouring experts of one layer, so a host gets long runs or nothing. The host still receives only pieces that touch its part.

| | How it fits |
|---|---|
| Power cuts | A pack is written under a temporary name, fsynced and renamed. The commit syncs its folder, as it does today. |
| Rot | Each piece is checked against its own checksum, so a bad sector costs one piece. A marker sets that piece aside, and the rest of the pack still counts. |
| Repair | A store asks for a bitmap of what it lacks, and stores each reply as a new pack. A damaged piece is written over in place. If that fails it becomes a file, which hides the packed copy. |
| Room | A pack's room is claimed whole before the write, and counted as its file's size. Garbage goes an attempt at a time, so no pack is ever partly garbage. |
| Compaction | A compacted piece has about 11 MB, and so stays a file of its own, with its reservations unchanged. It reads packed deltas through the same reader as everything else. |
| The bucket | A pack is one object, uploaded by the store whose turn it is, and a piece is a ranged read. Its name lists its pieces, so a listing still shows them. |
| Earlier releases | Their files `pN` and `kN` are packs of one piece with no index. They are read in place, with no migration. |

## The steps

Each can land alone.

1. The publisher uploads packs, and a store checks and keeps each in one job. This is in the package, after [some delay](#why-step-1-had-to-wait).
2. A store keeps [a pack as one file](#the-file-of-a-pack).
3. A reply of the subscription protocol is a pack, and a relay checks it in one job. Steps 3 to 5 are in the package, [in a simpler form](packs-on-the-wire.md).
4. Standing requests deal whole packs, so that they cross the link whole. They only deal runs of ranges, since a store forms its packs anew from what is waiting.
5. The pump sends several views in one message, and a relay sends a host its own pieces of a pack.
6. Relays write packs behind, in step 2's files. This is [built, and not in the package](relay-memory.md#writing-packs).
7. [The bucket stores packs](#packs-in-the-bucket).
8. Uploads and single reads move to the subscription's messages, and the second protocol is deleted.

## What steps 1 and 2 gained

`python -m benchmarks.intake --size 0.6GB --piece 440kB`, twice each, with every byte compared. The sender and two stores shared 4 cores and one disk of **a busy machine** (load 120 to 140), so trust the processor seconds.
The first row sends 16 pieces at once, as the publisher did, and the others 128, as it would at 1 TB. "s/GB" is one store's processor seconds.

| | 440 kB: seconds | s/GB | Its loop's | 1.4 MB: seconds | s/GB | Its loop's |
|---|---|---|---|---|---|---|
| A message and a file for each piece | 3.55, 3.25 | 6.7, 6.6 | 2.83, 2.77 | 1.86, 2.22 | 3.5, 3.9 | 0.70, 0.84 |
| Step 1: packs, and a file for each piece | 2.55, 2.33 | 4.1, 3.7 | 0.26, 0.22 | 1.84, 2.25 | 2.8, 3.4 | 0.25, 0.31 |
| **A file for each pack** | 1.85, 1.68 | **2.8, 2.5** | 0.23, 0.22 | 1.64, 2.02 | **2.4, 2.8** | 0.22, 0.27 |
| A segment file for each version | 1.86, 1.85 | 2.8, 2.6 | 0.22, 0.21 | 1.73, 1.87 | 2.4, 2.8 | 0.23, 0.26 |
| A file for each pack, with `O_DIRECT` | 2.40, 2.35 | 2.7, 2.7 | 0.24, 0.23 | 1.87, 1.99 | 2.2, 2.4 | 0.22, 0.26 |
| A segment, with `O_DIRECT` | 2.19, 2.24 | 2.6, 2.7 | 0.22, 0.27 | 1.61, 2.12 | 2.1, 2.1 | 0.22 (first run) |
| Step 2 as built, once | 2.09 | 2.8 | 0.26 | 1.47 | 2.3 | 0.23 |

**A file for each pack wins.** A segment is no quicker, and would need recovery of a torn tail, preallocation in the count of room, and a second way to survive a rotten folder.
The four middle rows only write, by [a spike](../benchmarks/alternatives/pack_layouts.patch) on top of step 1. Their direct writes first copy the pack to aligned memory, which the earlier spike's patched pump did not need.
We had expected direct writes to halve the cost, as they did there. Here they gained a tenth at most, so they are left out.

Step 1 starts the writing of all of a pack's files with `sync_file_range` before it fsyncs any. In one run that took 3.9 s/GB against 4.5 without.
At step 2's rate a store would spend about 29 processor seconds on a delta of 1 TB, 2.5 of them on its loop, against 72 and 30 (projected).
The closing rule was not compared with a plain timer, and no fleet was timed.

## Why step 1 had to wait

Packs change how many jobs the simulation's threads get, and so every later draw of its one random stream. Of its 412 tests, about 180 were run on this step, and three of those failed.

- `test_a_node_that_fails_as_a_publish_begins_costs_two_seconds_at_most` took 2.51 s where 2.5 are allowed, with a frozen store. A relay's allowance for a router's queue follows the median of 16 replies, and most of those dated from when the link was slow.
  It is now also limited by the slowest pace of the last four. Over 13 seeds the worst lag then fell from 2.51 s to 1.98 s, and that test passes. Without packs the worst of 12 seeds was 1.76 s.
  Part of the remaining difference may be that the lag counts from the return of `publish`, which came 0.4 s sooner in the one run that we traced.
- `test_a_new_worker_finishes_its_copy_while_a_long_version_crosses[True]` and `test_the_largest_delta_is_in_time_though_a_slow_relay_also_downloads_slowly` failed too.
  Both also failed without packs under most other seeds, so they showed faults that one seed had hidden, such as [a NIC that filled with second copies](bugs/x-a-slow-nic-filled-with-copies.md). We fixed those first. Tuning the 2 ms until the tests passed would only have chosen another seed.

## The file of a pack

Our first version, the row "as built" above, began each file with an index, and named the file by that index's hash. It had three faults, and we changed the format in place of mending them.

| | An index in the file | **The pieces' indexes in the name, and only pieces in the file** |
|---|---|---|
| What is held | A start reads every file's header: about 55,000 at 1 TB and 40 versions. In a bucket each is a request. | A listing says so, as it always has. |
| The first sector gives a read error | Nobody knows which pieces the file had, so they count as missing. "Missing" from every store ends a chain. | The name knows them, so they are unreadable, as a lone file is. The others are found by their headers. |
| A flipped bit | One in the index belongs to no piece, so no repair removes it. | Every byte is under one piece's checksum. |
| The first read after a start | One header | Up to 32 small reads, from header to header |
| Memory | A dictionary entry and a tuple for each piece | Sorted arrays: under 60 bytes for each piece, which a test checks |

With this format a store spent 2.85 and 2.97 s/GB on pieces of 440 kB, and its loop 0.25 and 0.27, by the same command on a busy machine (load 60). That is no gain over the first format, and none was expected.

The longest name has 224 characters, and file systems allow 255. We first joined the indexes with `+`, which some S3 servers read as a space.

**Repair writes in place first.** A lone file's repair frees the damaged file, but a pack's damaged bytes stay. With new files, a disk that had rotted all over would have needed twice the room.
A good copy is written only where its place is certain: at its own header, or after an intact piece. We thought of filling any gap that is large enough, but a disk that gives zeros for a while makes the whole file look like a gap, and the pieces there may be the last copies.

**A piece is kept once.** A store often fetches a piece from another store just as the trainer's pack arrives. Two files of one name used to replace each other, but a pack and a lone file would both have stayed, and no scrub would have read the hidden one.
So writers of the same piece take turns, and the second leaves it out.

**The tests** find single pieces through `tests/stored.py`. To delete one piece, it turns the rest of that pack into lone files, so those tests then cover the mixture of both kinds.

## Packs in the bucket

An object has the name and the bytes of the disk's file. So a name has one content, and a damaged object is replaced whole from any store's disk. A store reads each object back once, which also shows where its pieces lie, and later reads of a piece are ranged.
A store that missed the trainer's upload does not know the packs. It asks another store to upload the piece, and that store answers with the name of the pack.

Packs do nothing for a large model's keyframe, whose pieces of 11 MB each fill a pack. We had wrongly called them the lasting fix for its listing.
We had also [refused](bucket-latency.md#the-listing-of-the-keyframe) to list the keyframe in the background, because `publish` could then return for a keyframe that the bucket had lost.
But `publish` asks the stores twice, before the commit and after it. Now the first answer goes by the last listing of the older versions, and only the second lists them afresh. The workers wait for no listing, and `publish` waits for one in place of two.
With 9,000 objects in the keyframe's folder and 150 ms for each page, a stand-in for S3 had a small delta served after 0.3 s in each of three runs, where the review saw 1.7 s. `publish` returned after 1.8 s, since that stand-in's pages can't be requested at once.
The price is that a lost object is put back just after the commit and not just before it. Two stores' disks have the whole chain meanwhile.

## The stores share a compaction

All three stores used to make every piece. A spike at cd62d906 compared these, in one store's processor seconds for each GB of weights, with 20 deltas on 8 busy cores. The bare kernel needs 4.1.

| | s/GB |
|---|---|
| Each store makes all | 8.3 to 9.8 |
| The same with direct writes | 8.7 to 8.9 |
| **Each begins with its own third, and copies what another has made** | **5.3 to 5.7** |
| The same without proving the copies | 5.1, which is not worth the risk |
| The trainer sends a keyframe | 1.8, but the trainer pays 3.6 and uploads 94 GB three times |
| A coded keyframe that is updated at each version | about 43 (projected) |
| A raw copy that is updated at each version | about 9 (projected), and 140 GB of memory |

No store is given a share, and none waits for one. A store copies a piece only while another offers it and is not overdue, and otherwise makes it. So a store that freezes, dies or sends wrong pieces costs about what working alone does, and the log needs no change.

`python -m benchmarks.compaction --size-gb 0.8`, in turn, with all three stores on 4 cores of **a busy machine** (load 59 to 75):

| | A store's s/GB | Seconds |
|---|---|---|
| cd62d906 | 10.39, 9.73 | 6.8, 6.3 |
| Shared | **6.75, 5.98** | 4.9, 4.0 |

That is 35 to 39% less, as in the spike, but it misses the target of 5.7 on this machine. Three runs of 0.6 GB gave 6.13, 6.49 and 6.56. Each store also sends and receives two thirds of a keyframe, which is 63 GB each way at 140 GB.

An idle 32-core VM then gave 6.15 for 2.5 GB. With 32 threads and a part of 53 pieces, a store's first free threads run ahead into the next part, and can make pieces that its owner has in hand.
So a store now finishes its own part before it goes on, and the benchmark counts how often the keyframe was made. A copy is also proved in the cache, where it was decoded into a new buffer of 16 MB.
With both, one run on an idle VM gave **5.79, 5.83 and 5.84, which misses the target of 5.7**. The two changes were not timed apart.

## A store that refills

A store with an empty disk awaited eight pieces at a time, and wrote and synced a file for each. It now awaits up to 256 pieces and 256 MiB, so its sources send packs, and it writes each pack as one file.
With a bucket it still writes a file for each piece, since a pack of its own making would be uploaded beside the trainer's.
`benchmarks.compaction` times a refill of two keyframes and 20 deltas. These runs had 1.5 GB, a cheaper stand-in for its model, and all three stores on 4 cores of **a busy machine**, once each.

| | GB/s | The new store's processor seconds | Its loop's |
|---|---|---|---|
| Eight pieces at a time | 0.26 | 9.2 | 2.0 |
| 256 at a time | 0.33 | 8.6 | 1.6 |
| And packs are read and written in one job each | 0.45 | 5.3 | 1.1 |

On an idle 32-core VM the real benchmark refilled a store at 1.08 GB/s over loopback, once. That is a third of a NIC of 25 Gbit/s, and we have not profiled what limits it.

## What two fault campaigns with a bucket showed

Both ran `bucket_rot`, `all_stores_and_log_lost` and `objects_then_stores_lost` on 4 cores that were overloaded.

- In one, all three stores were too slow to answer for about 15 s while they compacted, so workers refused rollouts. A second cluster shared those cores. We did not find out whether the shared compaction contributed, and the other run did not get as far as its check.
- In the other, every store was wiped before the background repair had put back an *older* chain's objects, which the bucket had lost 10 s earlier. The head's chain was whole, as promised, and `status` reported the loss.
  The campaign allows that loss, yet at its end it waits for `status` to find no risk, so it could not end. That race is not new, but it is now tighter: the head's chain is put back after the commit, so `publish` returns as soon as the older chain's repair begins.
  The campaign now publishes on while `status` reports that very loss, until the log has released the chain, and then makes its last checks as before. Delaying that repair did not bring the wait about again, in three campaigns.
  The first form of this cure never ran, since it looked for the fault in an iterator that was already spent. To show the present one, we deleted the objects of versions 2 and 3 while the stores were down. `status` reported the loss at versions 11 and 12, and no risk from 13 on, and the campaign ended with no violation.
