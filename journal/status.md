# How the fleet reports on itself

`status` used to ask every worker in `cluster.toml`. At 900 that is 900 TLS handshakes across the
links for each look, it misses workers that join unlisted, and it can't say how long anything took.

Figures are from `python -m benchmarks.reports stopwatch|alarms|cost`, with TLS and the shaping proxy
at 50 Mbit/s, on two to five cores of a shared and busy 32-core Xeon (Sapphire Rapids).

## Who tells whom

| Option | |
|---|---|
| Ask every worker | Kept for a fleet of 12 or fewer, and for workers that no relay can speak for. |
| Workers write to etcd | Not tried. They have no keys for it, it crosses the link, and it is silent just when etcd is down. |
| A request of its own after each swap | Not tried. A report would be prompt, but it adds 900 requests while a version spreads. |
| **A report on each question for the head** | No new request. The price is that a row is up to 1.25 s old. Its times are exact all the same. |

With 150 made-up workers on each of six real relays, two runs of 20 s each way (`cost`):

| Each relay | Without reports | With |
|---|---|---|
| CPU, of one core | 3.5%, 3.5% | 3.8%, 3.9% |
| Its link, when idle | 247, 243 B/s | 242, 247 B/s |

A roll of 150 packs into 2.3 kB. Sorting it by name gained nothing. A survey of all 900 takes 0.28 s
with its handshakes, and 0.07 s after. Whoever surveys pays for that on the link: the monitor under
1 kB/s for each relay's roll, and about 7 kB/s while someone has the page open.

The command takes 0.7 s on a healthy cluster, 2.7 to 3.1 s with a frozen store or no etcd, and 4.7 s
with a whole region frozen: its relays time out, and then a sample of its workers. A surveyor that is
kept doesn't wait twice for the same node (`monitor/questions.py`).

## Time without a common clock

Wall clocks may say anything, so a time travels as an age. The publisher times its stages up to the
commit. A store notes when it first read each version, which is at once, since `publish` has it look.
It adds that age to the signed head, unsigned; the relay subtracts half a round trip. A worker says
how long ago each of its stages ended.

A reply that is held up on a cut link makes the commit seem later. So a store repeats the age for
`cutoff_s`, the relay keeps the earliest estimate, and its accounts stay on its own clock until they
are written down.

Against a stopwatch that polls nine workers every 10 ms, and so reads a little late (`stopwatch`):

| | Outside | The system's own is off by |
|---|---|---|
| Healthy, 10 versions | 1.9 to 5.1 s | -33 to +11 ms |
| A link cut for 8 s | 8.993 s | -22 ms |
| A worker frozen for 8 s | 8.198 s | -34 ms |
| A relay frozen | 3.043 s | -9 ms |
| A store frozen | 1.094 s | -9 ms |

An earlier run had -38 to +19 ms. Two things are not seen: what `publish` does with the tensors before
the session is called, and the time that a report waits in a relay that is itself frozen or starved,
which is added to the worker's.

## Where the history lives

In a file on each store and relay, not in etcd: it is wanted most when etcd is down or being restored,
and the commit's own duration isn't known when it is written. The publisher's account is on two or
three stores. A relay's is its own, so while one is down `log` leaves out its workers, and says so.

## What counts as a risk

The loss of a spare does, because each promise is made for one failure. A version in flight doesn't:
a worker has 20 of its 30 s, and stores have 5 s to confirm the copies that they vouched for before the
commit. With 24 workers on five cores, from their start and through 24 versions, two of them keyframes,
none of 882 surveys found a risk (`alarms`).

## What went wrong

- **Workers were counted twice**: 15 of 11, with etcd down. A worker that gets no head asks its other
  relay, and both saw it move to the version. Now it says which version it has told a relay of. The
  first fix counted only an answer with a head as told, and a drill of `restore` showed 6 of 3.
- **A worker that said goodbye stayed `stopped`** when it came back on the release before reports.
  Listed workers that have left are now asked.
- **Reasons nest.** Without etcd, a worker's names each relay's, which names each store's, which names
  each member's. The screen keeps the first 100 characters, and puts the cause at the top.
- **A false age could have spoiled the history**, as a relay would have written a number that it
  refuses to read. Found by reading; ages are now bounded well inside what is derived from them.
