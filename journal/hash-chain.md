# The log is a chain of hashes

## The problem

A store deletes whatever the log shows to be garbage. So before it follows a log, it must know that the log goes on from the one that it knew.
It guessed that from numbers: the origin, the commits that two states both named, the highest number that each of the last 8 restores had heard of,
and etcd's history of commits if the publisher's account of the head had reached the disk. Four predicates and one class combined these.

Each guess had been added for one bug, and an independent test had broken each in turn
([a wrong root](bugs/x-real-log-erased.md), [a restored copy](bugs/x-restored-from-an-old-copy.md), [a copy that was published on](bugs/x-published-on-an-old-copy.md)).
The last page listed five ways in which a store still deleted published or kept versions, and its fix made [a sound store stay out](bugs/x-a-lagging-store-refuses-a-restore.md).
A review ran the rules, and saw them accept a rival branch and call the real versions 3 and 4 garbage.

## The choice

Every change gets a link with the hash of the link before, and a restore's link names the stores' last state as its parent (`protocol/ancestry.py`).
A store follows a log only if one of that log's links has the store's head and keeps. Otherwise it stays out, and deletes nothing.
Only an operator's `restore` or `branches --rejoin` lets it in, by a change that also records its versions in the log as set aside.

## The options

Only the chosen ones were built. The others were ruled out by the cases that the table gives.

| Question | Option | Why or why not |
|---|---|---|
| What is chained | The manifests, which already name their bases | A keyframe names no base, retention deletes manifests, and a keep has none. |
| | **Every change of the record** | The link is added in `Log.change`, so no kind of change can forget it. |
| What must be an ancestor | The mark's own link | If etcd lost a fence or a compaction that only one store had read, that store would need an operator, though it has nothing to lose. |
| | **A link with the mark's head and keeps** | Attempts have random names, so the same head means the same commits before it. A mark of an older format has a head and keeps too, which is most of the migration. |
| A store on another branch | It follows by itself if its head was never confirmed | It can't know that. From its disk, an unconfirmed commit looks just like the one real version after an old copy. This was the old rule's hole. |
| | **It stays out until an operator acts** | A restore also names the commits that it builds on, so the usual case needs nobody: a silent store was alone in seeing the last commit. |
| Where set-aside versions are recorded | In a file on the store that has them | That file can rot, and the other stores would delete the same versions from a shared bucket. This was the first design. |
| | **In the log** | One line in `is_garbage` covers disks and the bucket, a restore carries the record over, and a release is an ordinary change. The price is that all three stores keep the keyframe that the branch is built from. |
| How a store gets the links | From etcd's own revisions | Compaction removes them, and a restore follows their loss. |
| | By a read of etcd for each change | That adds a round trip to every commit. |
| | **The state carries its last 8. Then come the store's files, 10,000 keys in etcd, the other stores and the bucket.** | A store reads the log just before and just after each commit, so 8 are enough there. The keys cover changes that no store could save. Every store copies all older links in the background. |
| When links are synced | With each mark | That is a second fsync in each commit. |
| | **In the background, or once they drop out of the mark's 8** | The mark and the files together always have them all. |
| A damaged mark | The newest link in the files | It may be 8 changes old. |
| | **A second copy of the mark, not synced** | It fails only if a power cut takes the copy and the synced mark rots too. Then the origin alone is left, as before. |

## What it costs

Measured on one core of the development machine, with one keyframe in the state.

| | Before | After |
|---|---|---|
| A store's mark | 166 bytes | 662 bytes |
| The record in etcd | 452 bytes | 1,255 bytes, and a key for each link |
| The state that a worker gets | | 2 bytes more, as the links are left out |
| Making a link | | 8 µs |
| The proof during a commit | | 29 µs, with no request |
| The proof after 100,000 missed changes, from files | | 0.8 s |
| A link on a store's disk | | 60 bytes |

At a version every 90 s, that is about 25 MB of links a year on each store.

## Tests

- `tests/store/test_branches.py` plays seeded histories of old copies, restores, lagging and emptied stores and lost histories, against a model that knows each state's true past.
  Its first version put servers back at random, and 40 seeds had no rejoin at all, because nearly every old copy is refused by its numbers alone. It needed a step that publishes past the real head on purpose.
- `tests/store/test_forks.py` has the two cases that were expected to fail, and the damaged mark and the lost keep from the list of five.
- `tests/simulation/test_branches.py` and `tests/cluster/test_set_aside.py` run the real stores and commands.

## What an independent test then broke

It ran real stores on old copies, and found five faults. In four of them, a number or a guess still stood in for the proof or came before it.

| Fault | The wrong guess | The fix |
|---|---|---|
| A store deleted a version that was kept, let go, backed up and kept again. | The same head and keeps mean the same place. But the first keep's link had that place too, and the backup had that link. The model shared the guess, as it counted any letting go, however early. | A place also covers the number of changes to the keeps. So a matching link is either the store's own, or comes after the fork, and then an operator let the version go on that branch. A restore now carries that number over. |
| One store signed reads on the word of two that refused its branch. | Numbers are enough to check a second store's mark. | A second opinion counts only from the same branch. An empty store makes the same proof for both other marks. |
| A plain `restore` passed over a version that two stores had confirmed. | A branch of one commit was never confirmed. | That is believed only if two machines that remember the log lack the commit. |
| A store on a branch with more keeps or fences was not set aside, failed publishes and couldn't rejoin. | It does no harm to compare numbers first. But they called every such branch a log that had gone back, for which one store's word is enough. | `Ancestors.check` is the one rule for all callers. A log has gone back only if the mark descends from it, and after a merge the mark's numbers are ignored. Raising the log's numbers in the merge was ruled out, as a new fence would stop the trainer. |
| `restore` took a lagging store for another log, and a store that had missed the upgrade and a restore stayed out. | Each caller can have its own sources of proof. `restore` lacked the bucket's links, and the stores lacked the manifests. | Both have both. The manifests also stand in for lost links, if the log has all of the store's keeps. |

## What is left

- A store that alone saw the commit of a keyframe, and was silent during a restore that passed over that keyframe, stays out until `branches --rejoin`. It used to delete that commit.
- A store that was down from before a restore until after the upgrade to this format can't prove its head once the manifests between have been released, and also needs `--rejoin`.
- `restore --accept-loss` goes on from the highest head, even if two stores have another branch. That branch is set aside.
- Workers and relays hold no links, and still judge a log by its numbers and origin. They delete nothing that can't be fetched again.

## What it costs a version

`python -m benchmarks.fleet --profile standin --versions 4 --seed 480913 --compare none --rest 5` ran three times each at cd62d906 and at d983f3a4, in turn, on an idle 32-core EPYC VM.
The later commit has the chain and every other fix since. Every version was exact, and the difference is within the noise.

| | cd62d906 | d983f3a4 |
|---|---|---|
| Time-to-fleet, median, s | 3.52, 3.54, 2.92 | 3.18, 3.55, 3.05 |
| Time-to-fleet, worst, s | 3.58, 3.57, 3.14 | 3.49, 3.78, 3.54 |
| `publish`, median, s | 2.03, 2.51, 2.08 | 2.03, 2.07, 2.11 |
| Copies over the link | 1.060 to 1.062 | 1.059 to 1.060 |

## The design as built

Servers that run on an old copy of their data can publish past the real head, and numbers alone don't show that. So every change of the log
adds a [link](../docs/format.md#links) with the hash of the link before, and a restore's link names the state that it goes on from. A store follows a log only if one of that log's links
has the store's own head and keeps.

The state carries its last 8 links, so the proof needs no request during a commit. A store that was down fetches the rest from etcd, another store or the bucket, and checks each by its hash.
Every store keeps all links for good, at 60 bytes each, so they outlive etcd.

A store on any other branch refuses the log, and deletes nothing. Only an operator can let it in, by `restore` or `branches --rejoin`. That change names the store's branch in its link, and records
the branch's versions in the log as [set aside](../docs/operations.md#versions-that-are-set-aside). No store deletes those, from a disk or the bucket, until an operator releases them.
