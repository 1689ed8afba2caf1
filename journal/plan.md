# Predicting a cluster's needs

**Problem.** The manual sized one case, 140 GB and 900 workers. A new user with 2 TB or a slower link had nothing to go by.

**The formula.** Coding, the transfer and building overlap. `weightrelay plan` times each alone from the rates in `doctor/rates.py`, and adds 0.4 of the two quicker ones to the slowest.
The transfer is the slowest of the link, the relays' NICs and a relay's work for each piece, plus 2.5 round trips, plus 0.2 s for each doubling of the peers beyond three.

| Option | The stand-in, which took 2.95 s | Verdict |
|---|---|---|
| The slowest stage | 1.7 s | It is the floor, and no run comes near it. |
| The sum of the stages | 4.7 s | It ignores the overlap. |
| **The slowest, and a share of the others** | 2.9 s, by the fit | Chosen. |

**Two numbers are fitted.** The 0.4 comes from the stand-in alone. Our first formula had no term for the number of workers, since a simulation at 140 GB had shown none. It then gave 1.8 s for the runs of 300 machines, which took 3.14 and 3.44 s.
So the 0.2 s comes from those runs, and they are no test of it. The rate of coding on 8 cores is from the run of 12 GB.

| Run | Predicted | Measured | Off by |
|---|---|---|---|
| 141 GB through three stores, runs 1 and 2 | 5.7, 7.0 s | 6.73, 9.17 s | -15%, -24% |
| The same before them, on machines as they came, at run 2's rate | 7.0 s | 11.6 s | **-40%** |
| 141 GB to three regions, with no fault, where plain TCP took 8 s | 9.7 s | 9.1 to 12.7 s | +7% to -24% |
| [141 GB through groups of stores](full-size.md): the first run, the second and the third | 2.7 s | 5.92, 3.70, 3.87 s | **-54%**, -26%, -29% |
| 35 GB; 12 GB | 2.7; 2.9 s | 3.40; 2.77 s | -19%; +6% |
| [1 TB of FP8 experts](packs-and-patches-timed.md#one-terabyte), on one machine | 14 s | 65.9 s | **-79%** |

The rows with three stores take the link's rate from plain TCP on those machines, since they never carried the nominal 10 Gbit/s. With the nominal rate the prediction is 2.7 s.
The formula knows nothing of machines that are slow for a while, as in the two older misses, so it is usually too hopeful. The terabyte had 24,612 pieces where the formula counts 7,450, and its nodes shared one machine's cores.
`plan` prints that result as a warning for any model over 142 GB.

## Disks

The first formula gave every disk five times the model. At 140 GB and 50% changed, two keyframes and their deltas need 1,001 GB, so its 710 GB would have filled. A disk is now at least three keyframes with their deltas, which changes nothing for usual ones.
