# Keeping a version until it is let go

## The problem

The stores keep the last 20 to 40 versions, which is under an hour. An eval that waits in a queue found its version gone.

## The options

Only the last was built. The sizes are computed, and not measured.

| Option | Its cost | Why not |
|---|---|---|
| Hold the log's floor at N, as a rollback does | Every later version: a keyframe for each 20 steps, without end | It fills any disk. |
| Compact a keyframe of N | One keyframe | `keep` would wait for a compaction, and compete with the head's for room. It saves at most 20 deltas, a third of a keyframe, and near versions would share nothing. |
| A key of its own in etcd, or a file on each store | N's chain | A release would no longer be one swap with the keep, and marks and `restore` would need a second mechanism. |
| Copy N's keyframe and entry into the log's record | N's chain | Chosen. The record goes to every worker, so there are at most 64 keeps. |

## What makes it hold

- A keep and a release change the same record, so one of them comes first. An old state never shows a later keep's files as garbage.
- A full store drops its own copies without a release. It stops vouching first and reads the log second, and `keep` has two stores vouch after its change.
- A log that goes back can make up its revisions with other changes. So keeps have a revision of their own, which rises only from one that two stores have seen.
- Nothing is undone after a failure, since another caller may have been told that the version is kept. The answer is `Uncertain`.

## What was wrong at first

- Keeping a version that was already kept changed nothing, so a letting go that had timed out could have landed afterwards. Each call now raises the revision.
- The simulation's tier `keeps` failed at seed 17 of the first 60. etcd lost a commit that no store had read, a keep and a release made up its revision, and the publisher
  took that state for a later one and used the number again. No worker had served the first. The publisher now checks that each read of the stores follows from what it has seen.

## What it costs elsewhere

Each repair lists the kept chains, in the bucket too, and a store has their manifests in memory: up to 21 of 4.4 MB for each keep at 140 GB.
A keep bears the signatures of its day, so `rotate retire` refuses until it is let go.

## What has not been run

No fault campaign holds a version yet, and no test keeps one with a bucket.
