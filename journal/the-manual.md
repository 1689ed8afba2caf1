# A first reading of the manual

Can an engineer who knows distributed systems learn weightrelay from its manual? This is a review by a model that had only four pages:
the README, [Architecture](../docs/architecture.md), [First steps](../docs/first-steps.md) and [Operations](../docs/operations.md).
It wrote two explanations and a list of stumbles before it saw any code. No person took part.

## Its first explanations

**How a version reaches a worker.**

> The trainer calls publish. The publisher diffs the weights against its own copy of the last version, chunk by chunk, packs the
> compressed chunks into signed pieces and streams each to all three stores; two fsyncs are enough. Without waiting for the commit, each
> region's two relays split the pieces, pull each over the link once and swap them locally. Relays push each piece to about three workers,
> and the rest get it by announce-and-request among up to six peers. Workers decode into a spare buffer or a patch while they serve the old version.
> The publisher then uploads a signed manifest, gets two stores' word that the whole chain is there, and itself does a compare-and-swap in etcd.
> The stores learn of it (I guess by watching etcd), record it, and publish returns. A store's signed notice goes through the relays to the workers, which check the
> hashes against the manifest (I guess it travels like a piece), drain rollouts for up to 10 s and swap.

**When a relay dies.**

> The other relay sees a broken connection, or a heartbeat 1 to 2.5 s late, and downloads everything itself, refetching over the link only what the dead
> one had not yet passed on. Workers hold connections to both, so they re-request from the survivor or peers, and their leases and commit notices come through the survivor.
> Nothing is lost because the stores hold the truth. The returning relay refills from its partner, not over the link. With both down, leases lapse after 15 s and workers refuse
> new rollouts (running ones, I assume, finish).

## What was wrong in them

The outline of both matched the code. These details did not.

| The reader thought | The code | The text that misled it |
|---|---|---|
| Relays push pieces to workers. | Relays only announce a piece, to two workers from its owner and one from the other relay. Those workers request it (`protocol/tracker.py`). | "The relays give it to about three workers." |
| Stores learn of a commit by watching etcd, and their record only delays `publish`. | The publisher asks them to save it. Workers wait for those two records too, because etcd could otherwise lose the commit unnoticed (`store/witness.py`). | "`publish` returns once two stores have recorded that commit" gave no reason. |
| The manifest travels like a piece. | Nodes usually rebuild a delta's manifest from its pieces and a small seal (`transfer/assembler.py`). | The page didn't say how it arrives. |
| Relays pull each piece over the link. | For a new delta, a relay places one standing request, and the store pushes the pieces (`protocol/crossing.py`). | "Downloads". It stays, since the difference changes nothing for a user. |
| A worker reads the head through both relays alike. | It asks one relay, and the other when the answer is late (`worker/head_watcher.py`). | "Already connected to both relays". It stays, as it is true of pieces. |

One sentence overstated a promise. It said that cut-off workers refuse rollouts "so that they never serve outdated weights", but a worker may be 3 versions behind.

## What was rewritten

The reader listed 52 passages of the four pages that needed a second reading. It then read the rest of the manual, except the benchmarks and the guarantees.

| Pages | Sentences and table cells rewritten |
|---|---|
| The four pages | 69 |
| [Formats](../docs/format.md) | 127 |
| The other 27 | 119 |

A script made those counts, which include a short neighbour that changed with a hard sentence. About a dozen more were shortened, so that the manual did not grow.
Two of the 52 stay as they were: a row of the README's figures, and a comment in a code block.

- Most stumbles were a pronoun with two possible subjects, a missing reason, or a rule that was given as a negative.
- *Commit*, *node*, *attempt* and *mark* were used with no definition. The pages of architecture and formats now define them.
- In the formats, *packed* had three meanings and *stream* had two. The page now also says *compressed*, *bit-packed* and *bit string*.
- *Server*, *step*, *keep*, *release*, *link*, *seal* and *lane* still have two meanings each. Most are fixed by a command, a heading or the code.

Facts that a rewrite added were checked against the code. A rewrite that only reworded a sentence was mostly checked against the old sentence. No second reader has tried the new text.
