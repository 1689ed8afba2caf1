# From `publish` to the last swap

**The problem.** On `standin`, `publish` blocked 0.7 to 1.1 s longer than coding took alone, and the first worker served 0.9 s after it returned.
The suspect was the commit, which is a dozen requests and several fsyncs in a row.

**That guess was wrong.** `benchmarks.fleet` now prints when each stage ended. Below is the median of three versions of 700 MB, in one region behind
50 Mbit/s and 150 ms, on a busy Zen 5. The link needs about as long as in `standin`.

| Stage | Ended, s |
|---|---|
| The log is read, and the fence checked | 0.01 |
| The last worker has its first piece | 0.30 |
| The last piece is on two stores | 0.63 |
| The manifest is too, two stores have vouched for the chain, and etcd has the commit | 0.65 |
| `publish` returns | 0.69 |
| The worker hears of the commit, whose notification queues behind pieces | 0.89 |
| The last piece has crossed the link | 1.74 |
| It has reached the last worker | 1.85 |
| That worker swaps | 2.06 |
| A client, which asks every 0.05 s, has an answer from the new version | 2.11 |

So everything from the last piece to the return takes 0.06 s, and is hidden behind the link. The seconds were in the coding itself, which shares its core with the
uploads, and in the worker's second pass.

## What follows the last piece

A trip is one round trip inside the trainer's region.

| Step | Cost | Verdict |
|---|---|---|
| The last piece goes to three stores, and two answer. | 2 trips, 1 fsync | It stays: a published version is on two disks. The first trip asks for room ([store-intake](store-intake.md)). |
| The manifest does the same. | The same | It now overlaps the last pieces. Regions don't wait for it. |
| Two stores vouch for the chain. | 1 trip, 1 read of etcd, a listing, and the folders' fsyncs | It stays. Different pairs may have taken different pieces, and a delta is useless without its base. The read names the keyframe, and refuses a log that has gone back. |
| Those fsyncs | One for each version of the chain, and 3 | **Cut to 4**: a folder is synced only if it has a new name. The two later rounds, which had as many, now have none. |
| The commit | 1 read of etcd, and 1 transaction with its fsync | It stays. The read could be guessed from the last one, but a log that was put back may reuse a revision, and both take 0.01 s together. |
| Two stores confirm it. | 1 trip, 2 reads of etcd, 2 fsyncs | It stays: without it, a restored etcd could give the number to other weights. |
| Each store learns that two have. | 1 trip, beside the publisher's | It stays, since the publisher may die here. |
| Garbage collection, repair and compaction wake. | 6 reads of etcd at each store, on the loop that is confirming | **Put off** until the commit is confirmed, or for 0.5 s. |
| A store reads etcd and asks a second store, before each notification. | 2 trips for each relay; 0.1 s if that store is frozen, and an election if etcd's leader is | **Gone.** Those make a read fresh. A notification keeps nobody fresh, and says only that a commit is confirmed, which stays true. |
| The notification goes to the relay and on to the workers. | Half a round trip of the link, on polls that are already waiting | It stays. It is signed, so the swap needs no read. |
| The worker saves its mark. | 2 fsyncs | It stays, with its limit of 1 s. |
| Two stores vouch again. | 1 trip, 1 read of etcd, a listing | It stays, as a copy may have been lost during the interval. Only `publish` waits for it. |

No timer and no periodic poll lies on this path, but for the least interval between commits, on which freshness rests. Freshness itself needs nothing at a swap.

The three changes gain less than the noise of a healthy run: from the commit to the return took 0.04 s before and after. Their worth is in a long chain on a disk
with slow flushes, which was not timed, and in a failure just after the commit.

**Before the first piece** come two reads in a row, 0.01 s in all. They could overlap, but the second is checked against the first, so they were left. What costs more
is the round trip in which a relay hears of the pending version and places its standing request: the link idles until 0.16 s. A request that stood for
whatever version comes next would gain up to 0.1 s. It was not built, as relays divide a version by its attempt's name.

## At full size

`python -m benchmarks.fleet --versions 5`, and then `benchmarks.fleet.compare` on two of its deltas, once, on an idle Zen 3 of 32 cores, with the fused passes and the pump.
The median was **3.41 s, against 10.0 for XOR + zstd: 2.9 times faster, where the aim is 4.** Alone, encoding took 1.80 s, the link 1.50 and applying 1.52, so the other aim is 2.64 s.

| Stage | Ended, s |
|---|---|
| The first piece is at the last worker | 0.13 |
| The last piece is coded | 2.57 |
| The commit; the return of `publish` | 2.60; 2.63 |
| That worker has the last piece, and has heard of the commit | 2.68 |
| It swaps | 3.40 |

Here the cores are the limit, and the small run above misled by making it the link. Coding takes 0.77 s longer than alone, on a core that is busy throughout. The worker needs 0.72 s
after its last piece. Ten processes stream the model through one machine's memory at once, which the stages timed alone don't. How much of the 1.5 s is that, and how much is our code, was not measured.

At 700 MB, on the busy machine, 25 deltas with two compactions among them took a median of 2.17 s, and 2.96 s at worst.
