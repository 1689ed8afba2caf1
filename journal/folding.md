# Keyframes: fold them in the region, or send them

**Problem.** A region needs a recent keyframe, or a cold start must replay the whole chain. One is 93 GB,
or 75 s of the link, in a step of 90. Relays can instead fold one from the last keyframe and the deltas
since, which they hold anyway. Both are built, and each has a setting.

One `standin` run has both (`make bench-fleet`, seed 50417, at 7638911, on a 32-core Xeon that was
otherwise nearly idle). Version 11's keyframe was sent, and version 21's was folded from ten deltas.

| | Neither | Sent | Folded at the relays |
|---|---|---|---|
| Over each link | | 1,974 MB, or 62 deltas | nothing |
| Took | | 9 versions, about 125 s | under 2 versions |
| A relay's CPU, beyond the usual | | 20 s | 18 s |
| Time-to-fleet meanwhile | 3.0 to 3.7 s | 3.4 to 4.5 s | 3.6 to 3.8 s |

Stores fold either way, for 21 s of CPU each.

**The choice.** Fold every 20 versions, and send every 200. Sending costs a relay as much CPU as folding,
since a folded piece has no signature and must be decoded to be checked. So on cost, folding wins outright.
Sending stays for what folding can't do: a relay that lost its disk, and whose sibling did too, has nothing
to fold from.

**What it costs elsewhere.** A fold's work grows with the chain: at 140 GB and twenty deltas it projects
to half an hour of one core, or a quarter of the time between folds on the four threads that it is given.
And in that run stores peaked at 540 MB and relays at 586 MB, over the limit of 500. Nodes have since been
given one heap for all their threads, and a run with one region and one worker peaked at 239 and 245 MB.

Since joiners draw on their peers' buffers ([fanout.md](fanout.md)), the relays' keyframe serves only a
region in which no worker is current. So an emptied relay no longer fetches one unasked.

## The design as built

**Compaction.** A chain would grow for ever, and sending keyframes would fill the link. So after 20 versions, or once the deltas
outweigh a keyframe and there is room, the stores compute a new keyframe from the chain. Each begins with its own third, copies what another has made by then, and makes the rest.
It decodes every piece, copied or not, and compares the chunks with the manifest's hashes. The log records it when two machines hold it. Relays
compute their own copy, except once in 200 versions, when they download it behind any deltas.

**Retention.** The last two keyframes are kept, and after large deltas as many more as the last 20 versions need, with every delta
after the oldest. A keyframe from the trainer ends a chain. The stores keep that chain for a rollback until the last 20 versions
don't need it. Relays and workers that were on their way to its last deltas finish them first, unless nothing of them arrives for 10 s. The trainer sends a keyframe unasked only once every store has answered that the head's chain is lost.
A failed attempt is deleted once the fence or the head has moved past it, since it can then no longer commit.
