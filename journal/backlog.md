# A region's backlog

**Problem.** A region that had missed seven versions came back slowly, and its link carried the backlog at about
60% of its rate ([separate-machines.md](separate-machines.md#the-miss-a-region-comes-back-slowly)).

Figures are from a 32-core Xeon (Sapphire Rapids) VM. Each cluster had four of its cores, or two where there are no
workers, and other work mostly kept the load at 29 to 89. The round trip is 150 ms throughout.

## Where the time went

`make bench-fleet ARGS="--scenario cut-off --regions 1 --size 700MB --rest 3"`, with the shaper's count read every
100 ms and each fetch and build logged from outside the package. The backlog is 55 MB, or 9.3 s of the link.

| Seconds after the heal | Before (seed 1198548647) | After (237825275, `long-cut-off`) |
|---|---|---|
| The relays have read the log | 0.8 | 0.8 |
| They have walked back through seven manifests | 1.8 | 1.7 |
| The last piece has crossed | 13.2 | 14.5 |
| By then a worker had built | about 40% | about 80% |
| All three serve | 17.6 | 15.0 |

**Workers and relays wanted the pieces in different orders.** A worker takes each span through the whole chain while it
is in cache, so its first span needs a piece of every version. A relay fetched one whole version after another, and what
a worker asked for queued behind that. So most of the building began only when the link had finished.

**The link also ran dry after each version**, while a relay waited for its sibling's half. The window took the dip for a
slower link, and a lane sometimes moved to another store's idle connection.

## Options

`make bench-link ARGS=backlog` has no workers, and so times the link alone: seven deltas, 9.4 s of 100 Mbit/s.

| | From the heal to the last piece, s | Median |
|---|---|---|
| A version at a time | 12.5, 12.7, 13.7 | 12.7 |
| **One queue, by span and then by version** | 10.6, 10.7, 11.1, 11.2, 11.6, **13.2, 14.1** | 11.2 |
| That, and a window that falls only after five slow rounds of nine | 11.0, 11.1, 11.5, 11.6, 11.6, 12.4 | 11.6 |
| That queue, and a window fixed by hand at the right size | 11.0, 11.1, 11.7, 15.1 | 11.4 |

We kept the queue (`in_building_order`, in `protocol/catchup.py`) and left the window alone. The steadier window had fewer
dips, but finished no sooner, with workers or without. With it, one healthy delta of the 30 in `ARGS=keyframe` also took 8 s.

The queue has no more pieces on their way than one version has, so it needs no more memory than before. If the log gains
a keyframe that workers will skip to, the rest of the queue is dropped at once.

The other way round, workers could apply a version at a time. That would pass over the whole model once for each
version and not once in all, and the link would still run dry. We didn't build it.

## Before and after

c932892 against its parent, in turn, with fresh seeds and nothing traced: `make bench-fleet ARGS="--regions 1 --size 700MB"`
with these options. Three workers and 50 Mbit/s. The trainer publishes on throughout, and a keyframe is folded and sent.

| From the heal until all serve, s | Before | After |
|---|---|---|
| `--scenario long-cut-off`: a version every 10 s, and 70 s cut off | 28.4, 19.7, 19.0 | 16.6, 14.7, 15.1 |
| From then until they have what was then the head | 8.8, 5.5, 8.1 | 5.8, 6.2, 6.2 |
| `--scenario cut-off --rest 3`: every 5 s | 29.0, 22.1, 19.3 | 16.8, **24.2**, 15.3 |
| From then until they have what was then the head | 8.7, 9.9, 7.1 | 4.9, 7.8, 5.2 |

We don't know why one run took 24.2 s. In two of the runs before, and none after, workers refused again once they had served.

| What it might have cost, over all six | Before | After |
|---|---|---|
| Healthy time-to-fleet, median and worst of 18 | 4.35; 6.6 s | 4.3; 6.0 s |
| Link bytes over a healthy delta's | 1.063 to 1.070 | 1.063 to 1.071 |
| Link bytes over the backlog's, one way (`bench-link`) | 1.048 | 1.048 |
| A relay's peak memory | 108 to 112 MB | 107 to 111 MB |

## Wrong guesses

- **That the heal is noticed late**, through our retries or TCP's. Relays mostly read the log within 1 s, and at worst 2.8 s.
- **That the window is to blame.** One fixed at the right size did no better.
- **That filling the link was the cure.** Alone it gains about 1.5 s, and in the two traced runs nothing. The gain is in
  building while the pieces cross.
- The first try began its queue anew whenever any keyframe was recorded, and so mixed a newer version into the backlog.

## What is left

- [With 300 workers on separate machines](separate-machines.md#one-region-again) it filled the link, and **gained no time**.
  With 24 workers and 175 MB on the same four
  cores, the relays were starved of CPU and used a third of the link. That took 73 s before and 56 s after.
- Beside workers, the link carried the backlog at 70 to 80% of its rate. By `ss`, when one relay stumbles the other seems
  to take that for a faster link, and overflows the queue.
- The walk through the manifests leaves the link idle for a round trip a version. An attempt's name has a random part,
  so they can't be asked for at once unless a store lists them.
- After 15 s of deltas a sent keyframe is let through for one piece, and at this scale that seems dear: the two versions
  that followed the backlog took 6.7 s to cross where the link needs 2.7.
- A relay that starts during the outage prefetches none of the chain, and fetches it as workers ask. That wasn't timed.
