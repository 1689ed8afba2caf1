# The simulation

## The problem

A fault on real processes costs seconds, and the order of events can't be repeated. The bugs that
matter here need three or four things to coincide. So `tests/simulation/` runs fault schedules on
virtual time, with all chance drawn from one seed.

```
make simulate                              # writes results/simulation.json
make simulate ARGS='roles:1 --seed 222'    # one schedule again, exactly, on the same commit
make simulate ARGS=--mutations             # planted bugs
```

## What runs

The real roles turned out to cost about 28,000 events a schedule, too many for 100,000 schedules.
A sketch alone would not have found the first three of the six bugs. So there are both.

| Tier | Real | Stood in for |
|---|---|---|
| `protocol` | `protocol/`: log changes, freshness, batched and signed heads, manifests, routes, retention; `find_route` | every role, by a sketch that carries messages. A chunk is its hash, and every write is durable |
| `roles` | also the publisher's session, restore, store, relay and worker, the etcd client, the HTTP client and handlers, the archive on real files, and the codec on an 8 KB model | the event loop, threads, clocks, aiohttp, etcd, fsync and signing keys |
| `service` | as `roles` | as `roles` |

`protocol` and `roles` draw 3 to 14 overlapping faults, more for a large fleet: crashes with or
without loss of power, freezes, partitions (one-way too), lost, late and reordered messages, writes
to etcd that land after their timeout, old, empty, full and rotting disks, rotting buffers, a second
trainer with another `cutoff_s`, lying relays, workers that get heads but no pieces, and a log that
is wiped or rolled back and then restored. Clocks always run up to 2% apart. Then everything heals,
and a new version must be published, reach every worker and be whole on all three stores.

`service` kills or freezes one node, or none. Every other worker must have each version within 30 s
and refuse nothing. With no failure, no piece may cross a link twice.

`ledger.py` holds the truth and checks each commit, fold, deletion, activation and admission as it
happens. A worker can come to be too far behind only when the head moves, so at that instant every
worker is offered a rollout.

## Figures

`python -m tests.simulation TIER:SCHEDULES[:WORKERS] --jobs 6` (7 for the last row), under `nice`, on
a shared 32-core Xeon Sapphire Rapids VM whose load average was mostly above 140.

| Run | Seeds from | Faults | A minute | Violations |
|---|---|---|---|---|
| `protocol:100000` | 0 | 814,503 | 27,000 | 0 |
| `roles:1000` | 0 | 8,172 | 600 | 0 |
| `service:200` | 0 | 160 | 370 | 0 |
| `protocol:30:900` | 0 | 2,776 | 83 | 0 |
| `roles:1:900` (one job) | 0 | 103 | 0.8 | 0 |
| `protocol:100000`, after the sixth fix | 100,000 | 812,406 | 27,400 | **1** |

The first five rows came before the sixth fix in `bugs.md`, which fresh seeds then called for.

That violation (seed 182512) is closed: a store that has lagged no longer vouches for the log alone.
The ledger was then tightened (see the review below), and the same 100,000 seeds gave one more, seed
176909, in `restore`. Both are in [bugs.md](bugs.md). With both fixed, `--seed 100000 --jobs 6` gave:

| Run | Violations | Seconds |
|---|---|---|
| `protocol:100000` | 0 | 284 |
| `roles:1000` | 0 | 111 |
| `service:200` | 0 | 34 |
| `ambush:200` | 0 | 30 |

## Crowds

Three tiers run the real roles with 5 to 44 workers in one region, and 8 pieces a version.

| Tier | Faults | Must hold |
|---|---|---|
| `crowd` | Those of `roles`, and as many of: lying or frozen feeders, false advice, mass restarts, both relays' disks lost, a trainer that dies in mid-stream | As `roles` |
| `peer` | One worker dies, freezes, or tells one of nine kinds of lie, for good | While calm, nobody sends over 4 copies. Then no version is over 3 s later than the worst calm one |
| `hostile` | One relay withholds and gives false advice, or half the workers lie, while a worker joins | 30 s for each version, 90 s for the joiner, and a bounded number of open requests |

At first 6 of 64 `peer` schedules failed, and 15 of 32 `hostile` ones: see [bugs.md](bugs.md). Until then the
simulation had not served the workers' routes at all, so every peer looked dead.

`--seed 1000 --jobs 4`, at f1ce72c, gave:

| Run | Violations |
|---|---|
| `peer:120` | 0. The delay was under 1 s in 99, under 2 s in 19, and under 3 s in 2 |
| `roles:300`, `service:40`, `ambush:40` | 0 |
| `crowd:100` | 1, the test's own: it killed a restore in place of a trainer, and never started it again |
| `hostile:60` | 3: 42 and 54 s under black holes, and 32 s with half the workers declining |

After a fix for the first two, the same `hostile:60` gave **one violation, which is open**: seed 1056, 31 s
under a relay that withholds and invents drafts. The 32 s passed by timing alone, and can come back. So
`make simulate` can still fail in this tier. The likely cause of both is the relays' ration of offers.

Eleven more bugs were planted in the new paths. One run of `--mutations` caught all 42.

**The ledger forgives one more thing.** A chunk is now hashed when it is staged, and not again at the commit
unless that was `scrub_pause_s` ago. So a bit that rots in between is activated (`roles` seed 55), and left
to the scrub. Just that bit is forgiven, and only if its chunk's hash is that fresh.

## The mesh

Subscriptions run on a stand-in for the WebSocket (`wire.Socket`). Its frames arrive in order, a lost one holds up those behind
it until it is resent, and a process that dies resets its connections. Faults act on each message as it leaves the real code
(`forger.py`). The limits of every tier are as they were, including the 4 copies for workers.

The new protocol allows new lies, so a worker now tells one of 15 kinds and a relay gives one of 5 kinds of false advice.
Among them are announcing everything and then withholding or refusing it, flapping, trickling, false claims to be crossing the link,
and false addresses, peer lists, drafts and stalls. In `crowd` and `hostile` a worker may also join each relay many times.
A liar that stops corrects its announcements, but never answers what it has withheld.

At first 6 of 30 `peer` schedules failed. The tiers and scenarios found ten bugs, which are in [bugs.md](bugs.md#the-mesh).
After the last fix, `--seed 5000` gave no violation in `roles:200`, `service:80`, `ambush:80`, `crowd:60`, `peer:60` and `hostile:40`.
That is a short campaign: each of the three before it, of about the same size, had found something new.

Two planted bugs were dropped, as they broke no promise: asking a peer that has refused before the others, and letting one relay's lists
fill all of a worker's places. The honest relay's help made up for the second. Unit tests hold both rules.

Bandwidth delays nobody here. So a worker that is early feeds all its peers, and a liar can't read slowly, which on a real
network would let five of them make a relay choke the others.

## Can it fail?

One run of `--mutations`, just before the fix to `restore`, caught all 31 planted bugs, each on a
seed that the true code was then seen to pass. The slowest took 6,311 seeds. Two used to be missed:

- An overtaken answer that lowers the head seldom leads to a bad admission. The ledger now checks
  what each sketched worker takes the head to be, and caught it at seed 426.
- Never giving up on a silent node matters only in mid-transfer. The `ambush` tier, which is `service`
  with a store or relay frozen as it is asked for a piece, caught it at seed 130 of the 200 allowed.
  That was luck, since the lease caps the wait at 7.5 s and workers are still in time, and later it escaped. So the tier now also times the piece that the store owed a relay.
  In ten seeds it came after 2.9 to 3.7 s, and with the bug after 6.4 to 8.7 s. The limit is 5 s.

## What it doesn't show

- TLS, authorisation, the readers' socket, real threads, real etcd, bandwidth and memory.
- The loss of the log *and* of a store's disk in one schedule, or of two stores' disks.
- A rollback over a change that fewer than two stores have seen. Nothing could notice that.
- **If the log is lost within `cutoff_s / 3` of a commit, the ledger forgives that one commit**, which
  a store may have missed. Its workers may be 4 behind, and one that starts with an empty disk may
  serve one version less than it has before: a scenario shows 4, then 3. Closing this would take two
  stores' signatures on every read.

## Wrong turns

- The first seed in a process ran differently from the rest. numpy imports `secrets.randbits` on
  first use, and so drew from the simulation's generator. Each run of the real roles now has a
  process of its own, which also spares killed nodes from running their `finally` blocks.
- The disk model first called a file unsynced when a late copy was renamed over a synced one.
- The ledger was wrong three times about a log that had been rolled back: it forbade deletions that
  a later keyframe allowed, it protected a commit that the stores had refused and whose `publish`
  never returned (seed 103031), and it judged a rollout that spanned the rollback by the old head.
- One planted bug was "caught" by a seed that also failed without it. That was the fifth real bug.
  A catch counts only on seeds that the true code passes.

## Changes to the tests, reviewed

By someone who wrote none of them. The first two below were made before their files' first commit,
so only the result could be judged.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| A late copy renamed over a synced file | Yes: either would survive | Too loose, as a name stayed synced after its deletion. **Tightened** |
| Deletions that a later keyframe allows | Yes | Sound: the newest chain is still protected |
| No protection for a commit that the stores refused | Yes: its `publish` never returned | Sound |
| A rollout judged by the rolled-back head | No: the system was | **Tightened** to the true head, less the one commit that guarantee 5 allows |
| A fork is counted, and not a violation | Yes: nothing can stop a write that is under way | Sound, as returning or activating it is one. But a restore was checked by number alone. **Tightened**, which found seed 176909 |
| The sketch's changes | | Each follows a fix to the real role. `schedule.py` has never changed |

Two excuses were too wide from the start. While the log was lost, a starting worker could serve any
version: now at most that one commit is forgiven. After any restore, a failed `publish` could have
been committed: now only if the rollback erased that very commit.

## Two tests that depend on the schedule

The simulation feeds `secrets` from its one random stream, so any new call of it changes every later schedule. At bd595169 a worker's buffers drew their epoch that way, and two tests failed:

- `test_many_new_workers_feed_each_other_a_version_of_a_new_layout` failed in its set-up, since no version with a new layout was compacted within 300 s. That happens for about one seed in 16.
- `test_a_keyframe_that_can_never_be_recorded_goes_though_it_lacks_its_first_piece` found its stray piece still on the disk. Its set-up was at fault too: it plants the piece under version 2, which in that schedule was the recorded keyframe, so the store was right to keep it.

No simulated decision depends on the epoch's value, so it now comes from `uuid`, which leaves the stream alone. That restores the earlier schedules, under which both tests pass, and **both set-ups are as fragile as before.** Run them at bd595169 to see them fail.
