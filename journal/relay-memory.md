# Relays serve from memory

## The problem

A delta of 1.6 GB needs 1.57 s on a link of 10 Gbit/s and 150 ms, with the news and the standing request. One relay or the other had every piece after 2.0 to 2.5 s,
but both had it only after about 4 s. [At 141 GB](where-the-time-goes.md) a relay spent 10 processor seconds on each GB.

A relay announced a piece only once it had written it, so every copy between the relays waited for a write. `Fresh` kept a piece in memory for 1 s, up to 256 MB.
Once the copies fell further behind than that, each had to be read from the disk and hashed again, which added to the backlog.

## The options

These spikes ran on cd62d906, with TLS, and with three stores, two relays and the link's emulation on 8 cores of a busy machine. The connections had been used before.
That machine's host takes freed memory back, so a new page costs up to 2.7 s for each GB, against 0.3 for memory in use.

| | Both relays have checked all, s | A relay's processor seconds |
|---|---|---|
| As it was | 3.44 to 4.48, median 4.01 | 7.1 to 8.5 |
| Only `O_DIRECT` | 3.59, 3.76, 3.85 | 5.0 to 5.4 |
| Only a queue of 48 requests between the relays | 3.81, 4.12 | 7.0 to 7.4 |
| Only pieces of 7 MB, which stand in for packs | 2.78, 2.87 | 5.0 to 6.7 |
| From memory, with direct writes and 2 GB of pooled buffers | 2.34 to 2.52 in five; 3.96, 4.16 | 4.3 to 5.5 |
| The same through the page cache | 2.32, 2.38, 2.45 | 4.4 to 6.4 |
| From memory, with direct writes and the usual 128 MB of pooled buffers | 2.61, 2.62 | 4.8 to 5.0 |
| From memory, and pieces of 7 MB | 1.95, 2.09, 2.14, 2.74 | 2.9 to 3.2 |
| Half the bytes at 5 Gbit/s, as it was | 1.63, 1.68, 1.81, 1.88 | 2.5 to 3.1 |
| Half the bytes at 5 Gbit/s, from memory | 1.62, 1.62, 1.62, 1.63 | 2.4 to 2.7 |

A deeper queue and direct writes gained little by themselves. The slow deltas in the rows from memory were not traced.

## What we built

A new module, `storage.memory`, holds a checked piece, and two threads write it through the page cache. It replaces a relay's two instances of `Fresh`, and the 64 MB that it kept of pieces that found the disk full.

| Decision | Why |
|---|---|
| A written piece leaves memory once its expected readers have read it, or after 2 s. | A plain LRU cache would always grow to its limit, and every byte of it would be a new page. |
| The limit is 2 GiB, or a quarter of the available memory or of the container's limit. | That holds one delta. `doctor` asks 1 GB for a relay, and the old caches could already take 576 MB, so its rule stays. The limit counts the pieces' bytes, and not the rounding of their buffers. |
| Once queued writes fill seven eighths of the limit, a piece is written before it is announced. | That is the old path, whose waiting slows the source down. A keyframe of 94 GB takes it if the disk is slower than the link. |
| A piece whose write has not ended is never evicted. One whose write has failed is evicted last, and is withdrawn from the announcements in the same step. | A relay must serve what it announces. |
| The writers have threads of their own, and take up to 16 MB at a time. | A disk that hangs can't take the threads that check pieces, and a backlog costs the event loop few handovers. |
| Manifests and compacted keyframes are still written first. | A manifest is one file for a version. A compacted keyframe's writes are counted against its reservation of room. |
| The pool of buffers stays at 128 MB. | A pool of 2 GB gained about 0.2 s in the spike, but every relay would hold that memory for good. |

**A wrong first try.** We first wrote every piece behind. A replaced relay would then have said that it had finished filling while up to 2 GiB were only in its memory,
and an operator may take that as leave to stop the other relay. So the versions that existed when a relay started are written first.

**The benchmark had to change too.** It took its times from the files, which no longer show when a relay could serve a piece. It now subscribes to both relays as a sibling would,
and stops the clock when both have announced every piece. That includes up to 20 ms for a batch of announcements. It reports the time of the last write beside that.

## What it gained

`python -m benchmarks.link.delta 2 2 --pieces 400` sends 560 MB over 10 Gbit/s. It ran twice for each row, alternately, on 4 cores of a busy machine, and every byte was right. Every delta cost 1.05 copies.

| | Both relays offer it after a rest, s | On new connections, s | A relay's processor seconds for each GB, after a rest | Its peak memory, MB |
|---|---|---|---|---|
| Written first | 1.63, 1.76; 1.65, 1.69 | 3.31; 3.12 | 2.96 to 3.12 | 373; 367 |
| Written behind | 1.48, 1.44; 1.58, 1.53 | 3.16; 3.07 | 2.84 to 3.08 | 406; 454 |

That is a tenth of the time, and no processor time that we can tell from noise. The second relay still has everything about 0.45 s after one relay or the other does, and we did not trace that.
The five nodes and the link's emulation shared those cores, and so small a delta builds little backlog.

At full size it gains much more. `python -m benchmarks.link.delta 3 3` sends 1.6 GB. It ran three times each with and without the patch, in turn, on an idle 32-core EPYC VM, and every byte was right.

| | Written first | Written behind | Target |
|---|---|---|---|
| Both relays offer it after 3 s of rest, s | 3.88, 3.73; 4.03, 4.18; 3.76, 4.26 | **2.57, 2.18; 2.31, 2.36; 2.68, 2.65** | 1.8 |
| One relay or the other does, s | 1.84 to 2.25 | 1.66 to 2.15 | |
| Those of the six deltas that cost 1.32 or 1.33 copies, and not 1.05 | 1 | **3** | none over 1.1 |
| On new connections, s | 7.08, 4.94, 5.20 | 4.03, 4.02, 3.79 | 2.5 |
| A relay's processor seconds for each GB, after a rest | 4.1 to 4.8 | 3.9 to 4.6 | |
| Its peak memory, MB | 461 to 476 | 1,250 to 1,423 | |

The three deltas that cost extra copies were also the slowest three. They were probably still unpaced, but we did not trace them, and six deltas can't tell whether the patch makes that more common. It has not run with loss, or after a rest of 90 s.

## Tests that depend on their seed

The simulation draws every thread's delay from the one random stream that also decides everything else. A write behind is one more job for a thread, so it changes every later draw.
Five tests then gave another result. To tell luck from harm, we ran their scenarios on other seeds (the test's own plus 100, 200 and so on), with and without the change.

| Scenario, and its limit | With the change, on the test's seed | Without it, on other seeds | With it, on other seeds |
|---|---|---|---|
| A join beside a long keyframe, 10 s beyond the ideal | 10.2 s | 4 of 5 fail | 5 of 6 fail |
| The largest delta beside a slow relay, 30 s | 32.0 s | 30.2, 29.7, 31.0 | 29.8, 29.6, 30.1, 33.4 |
| A lease of 0.3 s never runs out | It runs out. | 1 of 3 fails | 3 of 5 fail |
| Seconds wasted beside a crawling relay, an expected failure above 3 | It passes. | 2.5, 1.3 | 1.3, 5.5, 1.3, 4.0 |
| Relays send 2 copies of a new layout at most | 2.6 | not measured | 2 of 2 pass |

So the first three promises did not hold before the change either, and their tests passed by the luck of one seed. The change waited until those three faults had been fixed, the lease's as [T8](bugs/t8-short-lease.md) tells.
The crawling relay's bug shows under 7 of 16 schedules, so its test now tries up to 32.

**The 2.6 copies have nothing to do with memory,** since a compacted keyframe is still written first. In that run five workers stalled within 10 ms. Each relay unchokes the first two that it hears,
and they heard them in different orders, so three were unchoked. The keyframe has 8 tiny pieces, and each of the three had fetched most of them before the others' announcements came, 20 ms later.
So the design allows four copies where the test allows two. Twelve other seeds gave 0 pieces ten times, 7 and 13. We left it, since unchoking only one worker would cost a stall whenever that one is frozen.
Later each relay's first quota for a compacted keyframe became one after all, since a worker that has just reported a stall is seldom frozen. In 30 seeds the relays then sent no piece 19 times, and 16 pieces, which are two copies, at most.
In two more seeds the test's trainer never made the new layout that it waits for.

## Writing packs

A relay at first wrote a file for each piece. A patch, which [has since been built in](relays-by-the-pack.md), writes the pieces that are waiting together as one pack's file, and teaches the audit and the benchmarks to find them there.
`python -m benchmarks.link.delta 1 1 --gbit-per-s 2 --pieces 730 --piece-bytes 440000` ran twice with each, in turn, on 4 cores of a busy machine, with packs on the wire.

| | Both relays offer it, s | A relay's processor seconds for each GB | Its peak memory, MB |
|---|---|---|---|
| A file for each piece | 1.81, 1.96; 1.89, 1.69 | 4.8 to 5.7 | 279 to 303 |
| A file for each pack | 1.70, 1.68; 1.73, 1.82 | 4.9 to 5.4 | 186 |

The backlog is shorter, but the times overlap. The second row's processor seconds are probably too high, since the benchmark then took longer to read the files, and counted that idle time.
Without packs on the wire it gained nothing, as each piece's write began before the next had come.

## The first delta

Writing behind left a delta on new connections at 3.8 to 4.0 s. Its causes are TCP's slow start and the lack of a pace, which [pacing](pacing.md#the-first-delta) deals with.

## The design as built

A relay's disk is only a cache. So a relay announces a new version's piece as soon as it has checked it, serves it from memory, and writes it in the background, a pack to a file.
If its disk falls too far behind, the relay writes each further pack before it announces it. A piece that the disk refuses is served from memory until newer pieces need the room.
After a crash, the relay fetches again what it had not written.
