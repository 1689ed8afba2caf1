# A bucket behind the stores

**Problem.** Most labs have a bucket, and would rather trust it than three disks of ours. But a store
does more than keep files. It signs reads of the log for workers that have no credentials for etcd,
tells relays of pieces before the commit, folds keyframes and collects garbage. And its rules assumed
that each has a disk of its own: any store could drop a file on one bad read, since others had it.

## Who talks to it

These were reasoned, and only the last was built.

| | For | Against |
|---|---|---|
| The publisher writes it and relays read it | No store in the path of a piece | Somebody must still sign, fold and collect. A bucket can't say that a piece has come, so relays would poll across the link, after a whole PUT. They would lose the pipelined window and the limit on the link. Every region would hold the bucket's keys, with which a hostile relay may do more than now. |
| Stores with no disk: the bucket as their only archive | Least code, no scratch space | Each piece waits for a PUT and a GET before it crosses. With the bucket down, a worker that is one behind can't catch up. A damaged object has no second copy. |
| **Stores with their disks as caches** | Pieces flow as before. Trainer, relays and workers don't change. | Scratch space of five times the model, and two stores must still be up. |

So the interface has two levels. An `Archive` keeps items, on a disk or in a bucket, and one contract
tests both. A `Vault` is what a store's word rests on, and one `Keeper` secures, repairs and collects
either. With a bucket, a store has both vaults.

## What sharing changed

- **Uploading once.** All three stores get each piece, and all three are asked to secure the version.
  Turns by the clock would treble the load on a bucket just when it is slow. Instead each item has an
  order of stores, and a store asks those before it to upload, as it would ask them for a piece. The
  first keeps one upload in flight however many ask. Folded pieces go the same way, unchanged.
- **No deleting on a bad read.** The store only stops counting the object, and overwrites it.
- **The witness.** With every disk lost, an empty or old log would be believed, and the next publisher's
  fence would turn the only copy into garbage. We first thought that the attempts' names were evidence
  enough. They can't show the last commit, nor the epoch that `restore` must exceed, hence the marks.
  A mark isn't merged into what a store has seen, or whoever can write the bucket could have it signed.
  Nor does a read of the log wait for one to be written, or the bucket's outage would cut workers off.
- **A lagging store.** What is garbage stays garbage, except that `restore` may build on a failed
  attempt. So a store reads the log again before each deletion, and deletes the manifest first, while
  `restore` waits a cutoff before it chooses. A store that is frozen for longer between that read and
  its DELETE could still take such an attempt. The caches would then put it back.
- **An inventory** used to skip an attempt that it couldn't read. Of a bucket that had merely timed
  out, that would have restored an older version without a word. Now it fails.

## A slow bucket

The first build had up to 96 MB in flight from each store. We gave SeaweedFS a NIC of 80 Mbit/s, with
`publish_timeout_s = 9`, and published 300 MB, a keyframe of 200 MB that needs 20 s. One run each:

| | Keyframe | Next delta, 3.4 MB |
|---|---|---|
| A fixed bound | 60.8 s: requests shared the NIC, and timed out together | 7.1 s |
| A bound that grows while requests are quick, and shrinks when they aren't | 26.0 s | 3.1 s |

## Time-to-fleet, both ways

`python -m benchmarks.fleet --profile standin --versions 12 --compare none`, with and without `--bucket`,
in turn, at 36cb366, on a 32-core AMD EPYC VM that ran nothing else. Each run had a fresh seed, and
every version was exact on every worker. SeaweedFS had one core, and a NIC like a store's.

| | Own disks | Bucket |
|---|---|---|
| Median time-to-fleet, in each of three runs | 3.53, 3.53, 3.66 s | 3.69, 3.51, 3.72 s |
| Worst | 3.94, 3.95, 3.95 s | 4.28, 3.90, 4.20 s |
| `publish` blocks, median | 3.2, 3.4, 3.4 s | 3.5, 3.4, 3.6 s |
| A store's CPU for a version | 3.0 to 3.3 s | 3.4 to 3.6 s |
| A store's peak memory | 141 to 195 MB | 319 to 333 MB |

The bucket costs about 0.16 s, or 4.5%, by the middle run of each, and the ranges overlap. That is a
best case: this server is next door and doesn't sync. A cloud's takes tens of milliseconds for a request,
and the commit waits for about five in a row after the last piece, and for a listing of the keyframe,
which is nine pages at 140 GB. We have not measured that.

One run on own disks (seed 779150055) missed the limit on the link's bytes, at 1.82. The other five had
1.07. Its logs were not kept. Probably version 11's keyframe had begun to cross in the run's last round, with no piece
whole yet, and [the harness charges that to the delta](soak.md#why-the-count-of-link-bytes-failed).

## Under faults

`make faults ARGS=--bucket` adds six kinds: the S3 server killed or frozen, objects rotten or lost, and
every store's disk lost, with the log or without. On six cores of the shared 32-core Xeon:

| Seed | Kinds | Faults | Rollouts checked | Violations |
|---|---|---|---|---|
| 1 | 30, chiefly of stores, the log and the trainer | 30 | 17,649 | 0 |
| 2 | 22 such | 66 | 25,993 | 0 |
| 3 | all but the engines' | 73 | 37,083 | 0 |

The six kinds were written with the code, by the same hand.

## A publish that failed after the bucket was back

`test_without_the_bucket_nothing_is_published_and_workers_serve_on` failed once, at 6da4343, beside two fault campaigns.
SeaweedFS had been killed and started again, and had taken an upload, but the next `publish` raised `Unavailable` after
its 9 s. Nothing was committed or lost. The stores logged that they could scrub the bucket again, but not that they could
repair or collect, which both begin by reading the marks. We lost the error's full text, and five runs made to get it
didn't fail. **The cause is not known**, and the test is unchanged.
