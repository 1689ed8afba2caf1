# T10, impossible: over 4 copies for workers that are short of CPU

**How it shows.** 100 simulated workers whose loops are 600 times slower take a minute over a version, and a relay sends 5.6 to 6.9 copies. At 400 times it sends 3.1.

**Cause.** Each hop takes seconds, so those far from a seed hear nothing for 5 s. Neither they nor the relay can tell that from peers that withhold.

| What we tried | Copies |
|---|---|
| A longer first wait, if replies have lately taken over a second | 6.9. Before the first version there are none to go by. |
| Twice the wait, in a worker whose own ticks have come late | 4.3, 4.4 and 3.5, with three seeds |
| 10 or 15 s for every worker | 3.4 and 3.2 |

We kept none. The last would break the 30 s for workers that reach no peer, which need several stalls, and the 30 s come first.

## Why no fix is possible

We gave the relay a hard limit, in the model of `benchmarks/fanout`: two workers are unchoked for each version, and none is rescued. Each cell is for 100 workers and one version, with two seeds.

| | Loops 600 times slower | NICs 16 times slower | NICs 20 times slower |
|---|---|---|---|
| Copies, with the limit | 3.2 to 3.5 | 3.5 | 3.5 |
| The last worker is served after | 53 to 68 s | 24 to 25 s | 30.4 to 31.3 s |
| Copies that the workers still lack between them after 20 s | 80 | 14 | 50 |
| One such worker alone, fed by the relays, needs | 10.6 s | 9.1 s | 11.2 s |
| As built: copies, and seconds | 5.4 to 7.4 and 62 to 74 (two versions) | 10 to 14 and 23 | 23 to 24 and 27 |

In the first column, 41 to 45 workers have had nothing at all after 20 s. Each sees exactly what it would if its peers hid their pieces. It would then be owed the version within 30 s, so a relay would have to
start sending it a copy by now. The relay can't take the others' word for the difference, since they may all be [one attacker](s6-many-joins.md). So it must send those copies here too.
In the last column the limit itself breaks the 30 s, and with NICs 40 times slower it took 290 s and not 65. A quicker mesh would only move the slowdown at which this happens.

The middle column is not shown to be impossible, and is [open as T24](s6-many-joins.md#honest-workers-with-slow-nics): a region that needs over about 20 s for a delta draws extra copies, though it might just have made it. With NICs 12 times slower it takes 18 s, and a relay sends 3.8 to 4.2.
Keeping the limit and the rescues together still gave 5.1 at 600 times, and made workers with no peers 5 s later, so we didn't keep that either.

**The reports of dripping peers** made this worse: with them added to a copy of the model, a relay sent 8.6 and 9.3 copies at 400 times, and not 3.1. For deltas they have been
[replaced](s6-many-joins.md) by a rule that the model runs too, on a clock that stands still in a starved worker. That gives 3.0 to 3.4. But it raised the copies for very slow NICs, which were 9 to 11 in the middle column and 17 to 19 in the last.
Only slow NICs have been tried on real processes.

The other cases of over 4 copies are faults or keyframes, which the promise is not about: [the simulation's page](../mesh-simulation.md#where-a-relay-still-sends-more-than-4-copies) has them.

Found by the project's own benchmarks. T10's other half, the link's bytes with 900 workers, is [still open](../faults-at-900.md).
