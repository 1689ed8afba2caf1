# A worker with two seats

Each relay seats the workers that ask it, and within one relay's tree no waits can form a ring. But a worker follows one relay's
guide, and both may have seated it. If the top of each tree is such a worker, each waits for the other tree's foot, and nobody asks
a relay until the seat lapses, 10 s later. We [first saw it](bugs.md#a-ring-across-two-relays) after a region's outage, when it took
10 of the 23 s.

## The options

| | Why, or why not |
|---|---|
| Let every seat lapse after 1 s | Not tried. A worker that is short of CPU is often that late, each change of seats costs a dozen handshakes, and a top seat that changes hands costs the relay copies. |
| Let only a newcomer's lapse so | Built (fb0c72b). It needs no message, and mends long cuts, after which all are newcomers. It misses those that had a seat before. |
| Doubt whoever was kept waiting long enough to ask elsewhere | Not tried. The relay would be guessing, and would reseat a whole region after any slow read. |
| The worker says goodbye to the relay that it has left | Built as well (cf85269). Only the worker knows whom it follows, and the route was there. |

We keep both that were built. A goodbye can be overtaken by a question that the relay still holds, and a worker sends none to a relay
that merely lost a race. Either way it is a newcomer there. If a goodbye is lost, the seat lapses as before.

## In the simulation

One region is cut off from the stores for 4 to 9 s, as in `tests/simulation/test_heal.py`. The time is the longest, over the next
25 s, from when all have heard of a version until all serve it.

| | Cuts | Over 4 s: without the goodbye; with | Worst: without; with | Seats given up, mean: without; with |
|---|---|---|---|---|
| 26 workers | 40 | 8; 0 | 11.6; 0.4 s | 20; 30 |
| 60 workers | 20 | 3; 0 | 24.1; 0.4 s | 48; 65 |
| 60 workers, and a cut of 30 s | 20 | 0; 0 | 1.6; 1.6 s | 155; 161 |

We had put this case down as rare and worth 8 s at most, from twelve seeds. The 24 s was close to breaking promise 6.

## With real processes

`make bench-fleet PROFILE=fleet900 ARGS="--regions 1 --workers 60 --rest 8 --scenario long-cut-off --compare none"`, on an idle
32-core EPYC, each commit in turn, with fresh seeds. Every answer was right.

| Six runs each | Neither rule, 7490d4e | Both, cf85269 |
|---|---|---|
| From the heal until all serve, s | **31.6, 33.3, 36.8,** 25.3, **30.9, 38.6** | 25.7, 25.4, 24.1, 25.6, 25.5, 24.1 |
| From then until all have what was then the head, s | 5.9, 10.1, 8.2, 7.7, 9.0, 16.6 | 7.2, 7.7, 9.0, 10.0, 7.0, 11.5 |
| Rollouts refused, apart from the outage's own | 0, 307, 0, 0, 63, 1,100 | 0, 0, 0, 0, 22, 315 |
| Healthy time-to-fleet, median of three, s | 4.55, 4.15, 4.47, 4.44, 4.80, 4.32 | 4.81, 4.81, 4.37, 4.36, 4.35, 4.54 |
| Link bytes over a healthy delta's, worst | **1.101 to 1.120** | **1.103 to 1.125** |

The median fell by a fifth. One old run was as quick as the new ones, as it should be if a ring is a matter of chance. This cut is a
long one, so the gain is mostly the newcomers' rule's: the goodbye has been timed only in the simulation.

## What is left

A worker that is 2.4 s from its own relay, there and back, never asks again in time, so once unseated it stays a newcomer. With twelve
such among 40, in the simulation, the others lost nothing and the relay sent 2 copies. At 1.5 s they settle.
