# Why relays passed 4 copies

[Promise 9](../docs/guarantees.md#9-workers-carry-their-own-weight) was missed in four measured cases. Three were
pieces of a keyframe, of which one weighs half a delta or more. The fourth, old deltas, is left as it is.

Real runs are `make bench-fleet PROFILE=fleet900 ARGS="--regions 1 --workers 30 --compare none ..."`, with fresh seeds,
on three cores of a shared Xeon (Sapphire Rapids) whose load average was 40 to 116. All were exact. Simulated ones are the
scenarios of `tests/simulation/test_copies.py`, with seeds 21489 to 21500. "Before" is 2efb300.

## 5.7 copies of the first delta

**A wrong guess:** that seats, connections or patience weren't ready. In the records of the
[run of 900](separate-machines.md#900-workers), the other five relays sent 2.5 to 3.2 copies, and the sixth fed just its
eight top seats. Its excess was 3.18 copies, which is exactly seven pieces of the keyframe, and its counter rose by
exactly two such pieces in each of two seconds. It sent them 40 s after the last worker had that keyframe, just as the delta came.

The code has a way to do that. A worker fetches what a peer asks for, goes on if the peer leaves, and doesn't watch
that request. So one to a silent feeder stays, for up to 300 s. When the next delta moves the stripe to a spare, all its
requests move too, and are pulled through from the relay, as every cache has dropped them. Some machines' tunnels had been
silent during that keyframe. That this is what happened is **inferred**: the records don't say who asked.

Now what nobody awaits is not asked for anew. A request that is on its way is left alone, since cancelling it would break
the line that it shares. Simulated, a relay sent such pieces with 5 seeds of 12 before, and with none after. No real run
on one machine has shown it, before or after.

## 10.8 copies of a version that has just been folded

A gift and a relay's folded piece have the same name, and a worker called it a gift only if relays lacked it. So once
the head was folded, a donor that was still building it passed the request up, and a joiner whose donor was slow borrowed
from the relay. Both had to be mended:

| Simulated, three joiners | Seeds of 12 in which a relay sent pieces | Most pieces |
|---|---|---|
| Before | 11 | 15 |
| A joiner asks no relay while it takes gifts | 12 | 9 |
| A donor waits for its own build | 9 | 9 |
| Both | 0 | 0 |

`--scenario folds` has joiners, a fold every third version, and long rollouts that make donors late. Without those
rollouts it showed nothing: 3.6 copies at worst.

| Three runs each | Most copies | Versions with over 4 | Slowest join | Worst time-to-fleet |
|---|---|---|---|---|
| Before | **10.8, 9.2, 7.4** | 13 of 55 | 54, 65, 51 s | 10.2 s |
| After | 3.0, 3.3, 3.1 | 0 of 54 | 57, 58, 53 s | 10.3 s |

- **That was not all.** With `--workers 80`, one version still had **7.3** copies, from a relay that seemed to have few current
  workers. Joiners that outnumber their donors feed each other, and what one only passed on it didn't call a gift.
  Simulated with 13 joiners of 19, a relay sent pieces with 4 seeds of 15, and now with none. Two more runs with 80 had at most 3.2 and 2.9.
- A donor waits for 10 s at most, and then passes the request up as before. So does one that has moved two versions on.
- **A first try could stall a donor.** After a restore, a worker that seems to be one delta away needs the keyframe itself,
  and waited 10 s for each of its own pieces. It now stops waiting as soon as it wants a folded piece.
- **The price:** a joiner whose donors *all* withhold a head that has been folded now takes 67 s, simulated, where it
  took 10. That is what it takes at any other version.

## A joiner that took the keyframe beside current workers

**A wrong guess:** that a late answer from its old relay overwrote its guide. The code guards against that. The relays'
counters (seed 1517867974) show that it took gifts for three versions, and that its one donor moved to the other relay. Once that
seat had lapsed the joiner had no donors, and it looked for them only at its start. Now it looks whenever it has none.
Simulated, with the donors at its relay killed: 7 or 8 pieces of 8 from a relay with each of 12 seeds before, and none after.

## What those two uncovered

`hostile` seed 91513 then failed: a joiner missed its 90 s. Both of its donors lied, but now and then gave a span, and
each span began the 58 s anew. The hole was old, but a fold or a lost guide had probably let a joiner out by accident.

| Five workers, of which two vary their lies; seeds 19623 to 19782 | Joins that missed 90 s |
|---|---|
| Before | 3 |
| With the fixes above | **17** |
| Up to three spans and then a failure count as no gain | 1 |
| Up to six | 0, and 0 with seeds 13324 to 13483. The slowest took 74 s. |

By the code, donors that all trickle and never fail can still hold a joiner for longer.

## Old deltas: left as they are

A worker that wakes 15 versions behind needs deltas that only relays have: peers keep two or three at 140 GB. Those that
wake together share them on the way down, so it costs a relay one or two copies of each missed version, however many they are.
With `--scenario many-paused --rest 2`, five of the 30 wake at once. A healthy version took 4.3 s.

| Three runs each | Until all five serve | The others' worst version meanwhile | Most copies |
|---|---|---|---|
| **The chain, as it is** | 21, 27, 24 s | 6.0, 4.8, 5.3 s | 9.9, 10.4, 7.4 |
| The relay holds an old piece for up to 3 s, while it sends new ones | 27, **32, 34 s** | 4.7, 4.8, 4.6 s | 8.7, 6.8, 7.9 |
| Gifts instead of the chain | **50, 50, 52 s** | 4.7, 4.8, 4.8 s | 3.1, 4.8, 5.9 |

Each of the other ways saves the fleet about a second, for a version or two, and can keep the five refusing for longer than
the 30 s that we aim at. So the plan is right here, as it was among 900, where the others lost under a second.

**Not known: 140 GB.** There a relay's event loop is the limit and not its NIC. By [its costs](fanout.md#again-with-news-and-early-requests),
16 deltas would take it 34 s, beside the 14 s of a live version, so a version that falls within a catch-up could take
up to twice as long. If that is seen, holding old pieces back is the remedy to try first: at a version every 90 s it would cost far less than here.
