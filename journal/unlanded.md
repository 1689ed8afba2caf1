# Work that is not in the product

Commit 8faebc0 is in the history, and none of its changes are. **It never passed CI, and nothing that the README
says rests on it.** Its own commits were lost, so it is one commit that holds their whole tree.

**What it built:** groups of stores that each hold a part of a version, replicas that span several hosts, a start on
faster coding, and several changes to how relays share the link. It changed the stored format.

**What it measured,** on separate machines, with 141 GB and one region (16 trainers, 42 stores, 16 relays, 12 hosts):
a median time-to-fleet of 5.92, 3.70 and 3.87 s in three runs, the last two on the least disturbed machines; keyframes in
106 to 114 s; and 1.01 copies over the link.

CI refused it for two tests that could fail before it too: F1, and [F2](bugs/f2-old-key.md).

## Bugs that it found, and that the product has too

| Bug | |
|---|---|
| A relay that has just started is held up by a sibling that lingers | [Fixed](bugs/t5-lingering-relay.md), with its fix |
| Dense deltas in a row arrive with the last (T3). A relay says that a committed manifest is not held while the announcement waits for a full link. | [Fixed](bugs/t3-dense-deltas.md), in another way |
| A relay that wakes and loses its sibling sends old deltas first (T2) | [Fixed](bugs/t2-woken-relay.md), with its fix and three more |
| `export` of the head fails if a keyframe releases its chain meanwhile | [Fixed](bugs/x-export-overtaken.md), with its fix |
| Stores announce each piece of a compaction to every relay, which at 140 GB costs the link 7% of a delta | [Fixed](bugs/t15-compaction-announced.md), in another way |
| A relay that the stores get two compactions ahead of loses its keyframe | [Fixed](bugs/t16-slow-compaction.md) |
| `make simulate ARGS=--mutations` missed the planted bug "a snapshot is awaited for ever" | Two tests in `test_bootstrap.py` catch it. The simulation had not when we stopped it, before its 100 schedules were done. |
| A lying relay that announces a whole version and hangs up costs one more stall | In one simulated run, such a relay made the worst version take 21 s, which is within the 30. |

It left two things unexplained: 12 and 5 of a keyframe's 8,600 pieces crossed twice in two runs, and a first keyframe was 5 s
slower in one comparison of two.
