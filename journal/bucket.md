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

## A bucket that was only half back

`test_without_the_bucket_nothing_is_published_and_workers_serve_on` failed once, at 6da4343. SeaweedFS had been killed
and started again, every store said that the bucket was well, and the next `publish` raised `Unavailable` after its 9 s.
Five plain reruns passed. So we ran the test's body in a loop, twelve copies at once on eight cores of the shared Xeon.

| | Runs | Restarts that held uploads | Failed |
|---|---|---|---|
| As it was | 94 | at least 4 | those 4 |
| With the probe | 204 | 8 | none of those 8, and one for the ports, below |
| With all three fixes | 129 | 3 | 0 |

**Cause.** After some restarts SeaweedFS 4.48 answers reads at once and holds every PUT for 15 s. Alone, with none of our
nodes, it did so in one restart of 80: a GET, a HEAD and a listing took 0.01 s, and a PUT 13.2 s. Its master has a warm-up
of that length, and whether it is applied seems to depend on a race at its start. Its log says `I am the leader!` on
each restart that we saw hold uploads, the first failure's too. A store called the bucket well after any request that was answered,
so one read wiped out the failure. The test believed that, as an operator would have.

**Fix.** A failure is now shown until the store has written, listed and read a small object. Waiting for an ordinary upload
wouldn't do, since an idle cluster may make none. We could have had the launcher wait for an upload after a restart, but
`status` would still have been wrong, as it would be of a full bucket. The test is unchanged. A new one, behind a proxy
that refuses PUTs, fails every time without the fix.

**Wrong guesses.** We had written that the server took an upload before the `publish`. Nothing had checked that. And we
blamed the reading of the marks, since repair and collection stayed down: it was the writing of one. The error said only
`error sending request`. It now names the request, and tells no answer from no connection.

Two more bugs were found on the way.

- **A mark that rotted on the server's own disk stopped publishing for good.** SeaweedFS hangs on a GET of such an object,
  and no newer mark was written until the newest had been read. Our faults had only put wrong bytes through S3, which
  it returns. A store that has itself seen the log go as far as the mark's name now writes the mark again. Any other still
  fails, as it can't tell rot from a timeout. At first we compared only revisions, and [that reused a number](bugs.md#a-mark-that-was-replaced-too-readily).
- **Two local clusters could share one SeaweedFS.** Its sockets in `/tmp` are named by port, and ports counted as taken only
  while it ran. A new cluster took those of a server that had been killed, which joined the newcomer's when it was started
  again. The launcher now holds them for the cluster's life.

Afterwards, `python -m tests.faults --seed 880417 --bucket --jobs 3 --faults 28` with `--kinds` naming the bucket's seven
checked 15,015 rollouts, with no violation.

## The design as built

- **A piece doesn't wait for the bucket.** It goes from the trainer through the caches to the relays,
  while one store uploads its [pack](../docs/format.md#pack) as one object. Each store has a third of the packs, and the next steps in if it fails.
- **The commit does.** Two stores each list the new version in the bucket, and upload whatever is missing. For the versions before it, they go by their last listing.
- **`publish` waits for the whole chain.** After the commit, while workers already swap, two stores list every version since the keyframe afresh, and upload whatever the bucket has lost.
  The pages of a long listing are requested at once. Each store reads every object back once, and again if it changes. Each must have all of it in its cache too, so after the loss of every disk the next `publish`
  waits for two caches to fill.
- **The bucket remembers the log.** Stores leave signed marks of how far it went, and `publish` waits for its own. A store with an empty disk
  reads them before it believes etcd. So a lost log is noticed, and `weightrelay restore` needs only the bucket and three running stores, however empty.
  The stores also copy the log's [links](../docs/format.md#links) there every few seconds, and use no bucket whose mark is on another branch of the log.
- **A commit takes two steps.** The trainer *prepares* it in the log, and a store leaves a mark of that and then commits it. So no number is served that the
  bucket doesn't know of. What is prepared is always committed, even if the trainer dies, and nobody can open a publisher until it is.
- **Any store deletes garbage**, but only by a log that a second store and the marks agree with.

| The bucket | What happens |
|---|---|
| is down, frozen or deleted, or refuses the keys | `publish` raises within about `publish_timeout_s`. Nothing is committed, unless it raises `Uncertain`: that version may be served already, or once the bucket is back. Workers serve on, and catch up from the caches. |
| answers reads but takes no upload | The same. SeaweedFS is so for 15 s after some restarts. |
| is slow | Commits wait, and so does the fleet. Stores send less at once. One piece, of up to 16 MiB in a keyframe, must get through in a third of `publish_timeout_s`. |
| stalls on one request | The store sends it again after 2 s, or after three times the usual latency if that is longer, and takes the first answer. In the long run it repeats at most one request in twenty. |
| limits writes to a key, as R2 and Google Cloud Storage do | After a 429 or `SlowDown`, a store accepts another store's copy of the same mark. Any other write is retried after a second, for a sixth of `publish_timeout_s`, before it counts as a failure. |
| has lost an object | The next `publish` finds out before it returns, as does a look every 30 s, and the object is uploaded again from a cache. If that upload fails, `publish` raises `Uncertain`. |
| has damaged one | Every read is checked, so a damaged piece is never used, and the others of its pack still are. The next `publish` finds one that arrived damaged or was overwritten. Rot inside the server counts until a scrub finds it. It is then overwritten from a cache, and never deleted. |
| and no cache has it | The next `publish` sends a keyframe. Until then, workers that lack the version get it only from their region. |

While the bucket is out, a store with an empty disk waits for it, and so do all three if they start together while a version is prepared.
Any other store that starts waits until a request has failed, which a frozen bucket takes a third of `publish_timeout_s` to do.

A mark's name gives its version, and no store accepts a log below that, even if the mark is damaged or unsigned. Such a mark can't
choose what `restore` restores, but it can make `restore` refuse.

| The bucket | What happens |
|---|---|
| has damaged the newest mark | `restore` numbers from above it, and takes a signed mark that the version was prepared for its commit. If that is lost too and no store remembers the commit, [`restore` refuses](../docs/operations.md#when-restore-refuses) unless the version is whole, was attempted only once, and is not a keyframe that would replace whole versions. |
| has an object under `seen/` that no store made | If the version in its name is ahead of the log, `publish` raises. Workers serve on until the stores restart. Delete it, or run `restore --accept-loss`, which declines to skip over four billion versions or epochs. |
| won't give the newest mark | A store that has seen the log go as far, and as high a version, writes it again. One with an empty disk waits. If all are empty, and you trust etcd, delete the last object under `seen/`. |
