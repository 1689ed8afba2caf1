# Uploads, off the stores' event loops

**The problem.** The trainer put each piece with an HTTP request, which the store's loop decrypted and joined. That cost the loop over 2 s for each GB: 3.8 s for
a delta of 1.6 GB, and 190 s for a keyframe, whatever the store's cores and disk. Reads by `export` and by a restarted trainer went the same way.

**The roofline** is the disk. These rates are for 1.6 GB on ext4, on a shared virtual disk, in two runs.

| GB/s | Pieces of 1.4 MB | 11 MB |
|---|---|---|
| A file and an fsync for each piece, on 1 thread | 0.5 to 0.8 | 0.3 to 0.6 |
| On 16 threads | 1.2 to 1.4 | 1.8 to 2.6 |
| One preallocated file, and one sync | 2.2 to 2.4 | 0.8 to 1.7 |
| The same with `O_DIRECT` | 3.6 to 4.2 | 1.7 to 2.1 |

Sixteen writes at once keep up with the link's 1.2 GB/s, so a piece stays a file. One large file would need a second layout beside the one that users have,
and its own ways to set a damaged piece aside and to free room. `O_DIRECT` would make the relays' reads, which follow at once, go to the disk.

**The design.** Uploads and reads go over channels, whose bytes native threads move.

- **A channel carries one request at a time, and a pool keeps them.** The publisher gives up on a slow third store all the time. Closing that channel frees the piece at both ends, and
  no reply can be taken for another's. One channel with numbered requests would need a way to take back what is queued. It was not built.
- **A store says that it has room before the piece is sent.** The pump reads ahead of the loop, so leaving a request unread no longer bounds memory. This costs a round trip within the region, and a frozen store is sent nothing.
- Manifests are still read over HTTP, since relays serve them too, and so are single chunks.
- Relays only ever subscribe. They may no longer ask for single pieces, which replaces a special case for keyframes.

**What it gained.** `python -m benchmarks.intake --size 0.8GB`, once each. The sender and two stores shared 8 cores and one disk of a busy Zen 5. The load was about 20 for the old path and 60 for the new.

| | Pieces | Two stores take it in, s | Bare writes of both copies, s | A store's loop, s/GB |
|---|---|---|---|---|
| HTTP | 1.4 MB | 2.66 | 0.81 | 2.39 |
| Channels | 1.4 MB | 1.57 | 0.86 | 0.71 |
| HTTP | 11 MB | 2.07 | 0.94 | 2.03 |
| Channels | 11 MB | 1.09 | 0.91 | 0.15 |

The first run on channels took 2.82 s for the small pieces, at 1.03 s/GB, under a load of 70. A profile showed writers queueing for the lock on the count of bytes, which was held
over two calls of `statvfs`. There is one now, outside the lock. The load differed too much to say what that gained by itself.

**What is left.** A piece costs the loop about 1 ms, mostly in waking and in taking the GIL back from sixteen writers. So large pieces come within a fifth of the disk, and small ones
within a factor of two. Checking and writing in one job, or writing natively, would come next.

## What an independent try found

We ran three stores under `strace`, and published 24 versions of an uneven model, killing or freezing a store or a relay in most of them. Whenever `publish` returned, at least two stores had
fsynced each of its files, renamed it, and then fsynced its folder and the one above. None of 655 pins was wrong or refused. Two faults were found in other ways.

- By reading: a listing could show a renamed file before its writer had marked the folder as changed, and the folder's sync was then skipped. The marks are now read under the writers' lock.
- By the simulation's `roles` seed 1084: a store whose reads failed had set its files aside. Its disk then filled, so it deleted them to make room for good copies, and couldn't write those.
  A version was committed with one copy. The good copy is now written over the old one. Where even that fails, as it may on a file system that copies on write, the old one is still deleted.

## The design as built

**Uploading.** Each rank gathers its pieces into *packs* of up to 8 MiB, because a store's cost is mostly for each message. A pack goes to all three stores, and counts once two have checked and fsynced all of its pieces.
A pack closes when it is full, or 2 ms after its first piece; during a long pass it waits up to 60 ms. While four of a rank's packs are unconfirmed, the next one stays open until it is full or one of them is confirmed.
A connection carries one pack at a time, and the publisher keeps several to each store. A store says that it has room before a pack is sent, so any number of ranks take at most 96 MB of its memory.
