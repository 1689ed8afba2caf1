# T10, open: over 4 copies for workers that are short of CPU

**How it shows.** 100 simulated workers whose loops are 600 times slower take a minute over a version, and a relay sends 5.6 to 6.9 copies. At 400 times it sends 3.1.

**Cause.** Each hop takes seconds, so those far from a seed hear nothing for 5 s. Neither they nor the relay can tell that from peers that withhold.

| What we tried | Copies |
|---|---|
| A longer first wait, if replies have lately taken over a second | 6.9. Before the first version there are none to go by. |
| Twice the wait, in a worker whose own ticks have come late | 4.3, 4.4 and 3.5, with three seeds |
| 10 or 15 s for every worker | 3.4 and 3.2 |

We kept none. The last would break the 30 s for workers that reach no peer, which need several stalls, and the 30 s come first.

**The reports of [dripping peers](bug-s6-many-joins.md) seem to make it worse.** The model leaves them out, and so do the figures above. With them added to a copy, and two seeds, a relay sent 8.6 and 9.3 copies
at 400 times, and not 3.1. At 300 times it sent 2.0 and 3.3, and not 1.9 and 2.3. A version took 30 s or more in all of these runs. We haven't checked this on real processes.
