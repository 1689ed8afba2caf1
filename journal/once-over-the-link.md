# Two relays, one crossing

**Problem.** A region has two relays so that one may die. If both fetch, the link carries each
version twice. If one waits for the other, it must tell a slow link from a frozen sibling.

| Option | Verdict |
|---|---|
| A leader, elected in etcd | The lease crosses the link that is the first thing to fail, and a failover takes a lease's length. |
| A fixed primary | Simple, but one relay's cores do all the receiving. |
| **An agreed order for each piece** | Chosen. Each relay fetches half and copies the rest. Waits point only to the front of the order, so they can't form a ring. |

**Slow or frozen?** A keyframe's piece can rightly take many seconds on a shared link, and a frozen
node must be left within a few. No one timeout does both. So transfers have only a distant one, and
when a node has sent nothing on any connection for a second, it is asked `/readyz`. A relay that is
cut off from the stores says no, so the same probe moves its sibling and its workers on.

Small questions (the head, etcd) are raced instead: asking twice costs nothing.

**Keyframes.** Relays fold their own, with the same code as the stores. A folded piece carries no
checksum from the trainer; it is checked by decoding it against the manifest's chunk hashes. So any
node's fold is as good as any other's, and they needn't agree byte for byte.

The measured ratio of link bytes to version bytes is in [baseline.md](baseline.md).

## A relay that comes back

**Problem.** A relay is first in a piece's order and has just returned. It asks its sibling whether that holds the piece,
hears no, and crosses. The sibling still takes it for dead, and crosses too. A fault campaign
[caught this once](bugs.md#relays-that-come-back).

| Option | Verdict |
|---|---|
| Probe a suspect every 0.1 s | Our first fix. We thought the window that it left too small to hit, and the table below says otherwise. |
| The relay greets its siblings as it starts | A new message, and no help to one that was only frozen. |
| Any question from a suspect clears its name | One that is cut off from the stores asks too, and would be waited for again and again. |
| **The question names its asker, who is probed before the answer** | Chosen. By the time of the "no", the sibling either trusts it again or has found it unfit. If it began to cross meanwhile, the answer is the piece. |

The probe is made twice if need be, since one that is under way may have been sent to a machine that was off.

We brought a relay back 80 times for each kind of fault, within a second of a commit, in the simulation (four seeds, on the
pattern of `test_a_relay_that_comes_back_crosses_for_nothing_that_its_sibling_does`). Returns after which something crossed twice:

| It had been | Probing alone | Now |
|---|---|---|
| killed | 9 | 0 |
| frozen | 4 | 0 |
| cut off from everything | 3 | 1 |
| cut off from its sibling alone | 43 | 29 |

What is left is two relays that each take the other for dead, so that neither asks. Only a wait before each version
could tell them that the cut has just healed, and a frozen sibling would then cost that wait every time. We left it, and
guarantee 7 says so.

## The design as built

### Crossing the link

Two relays that each downloaded a version would double its cost. So they announce to each other what they hold and what they have
requested. Each requests from the stores only what the other, its *sibling*, has not, oldest version first, and copies the rest from it.
They divide each version between them, so that they don't begin with the same piece.

A request can't be taken back, and connections share a link very unevenly. So a relay uses one store, and requests only what that can send in half a
second. The rest stays free for whoever has room.

An announcement and a request would cost each piece an extra round trip over the link. So for a pending delta a relay places a
*standing request* for the first piece of each range, which is all of a usual delta, and the store sends each as it arrives. The
deadline runs from when any store announces the piece.

### A relay fails

A relay sees its sibling in one of four states.

| State | How it comes about | What the relay does |
|---|---|---|
| Up | The sibling's heartbeats arrive. | It shares the link with the sibling, and believes its announcements. |
| Down | The sibling has died, or has missed its heartbeats. | It takes over the sibling's share, and what that had requested. |
| Parted | The two can't hear each other, so they announce through the stores, in *notes*, and those come back. | It believes the notes. The first of the two owns everything, so that it can still compact, and the workers take from both. |
| Distrusted | The sibling's claims have caused two stalls in a row, or one while it was parted. | It disregards those claims for two minutes, or until it hears the sibling and has no committed delta left to fetch. |

**A slow relay loses its share.** A piece that its owner leaves for a second is anyone's, which also covers a relay that is cut off from the stores.
A relay that can't pass its pieces on takes back its requests and tells the others. Until it has recovered, they count on nothing that it holds, and have its part of any limit on the link.

**A relay may claim pieces and withhold them.** If it falls 5 s behind the link's pace, which the other knows from its own downloads, the
version stalls. The other then downloads those pieces too, but only if a worker says that it is waiting for some that none of its peers has.

**A relay that returns** learns what its region has had meanwhile, because a store keeps each relay's last note.

### A region lacks an old version

A relay fetches an old version only when a stalled worker needs it. If none of that worker's peers is serving, it fetches the later versions too.
A version counts as old if it was committed before the relay started, unless the other relay is still downloading it. It also counts as old if the other relay
held it whole and then failed. A relay that has lost one file of a version checks that version's other files.

A worker that is too far behind to serve, and whose peers hold the head, asks only for what a relay holds. If the relays all say that they lack it, or nothing
comes, it takes its peers' snapshots. Only if those would miss the 90 s does it have old versions fetched.
