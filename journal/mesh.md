# One way to get a piece

## The problem

At 334e68c a worker asked a fixed feeder for a piece that the feeder might not have yet, and the feeder fetched it on the worker's behalf.
So silence proved nothing. A slow trainer, a dead peer and a liar looked alike, and waits could form a ring. Each time that this went wrong
we added a timer that guessed what a silence meant, until there were seven mechanisms and 54 durations in 23 files.

We knew it from three things. Of the 103 entries in [bugs](bugs.md), 40 were about whom to ask and when, the two open ones among them. The slow tail of
every large run came from this code: 48 s after an outage, 18 copies from a relay, 164 s for 290 new workers. And a delta whose changes sat in a few
tensors crossed the link twice with no fault at all, since one long transfer looked like a dead one.

## The design

A node requests only what a source has announced, as in BitTorrent and Kraken. A source answers at once or refuses, so silence means failure.
One pure class, the `Scheduler`, decides for workers, relays, stores and the simulator. [The last section](#the-design-as-built) has its rules.

We meant to simulate the design before building it. In fact the class was written first, and [the simulation](mesh-simulation.md) ran beside
the rest of the building. It found flaws that the first sketch had, such as joiners that all wanted the same span, and those changed the design.

## The choices within it

**Announcements and pieces share one WebSocket.** With long polls and a request for each piece, a worker would hold two connections to each peer, and
the failure of one would say nothing about the other. On one connection, its end cancels all that the source had announced or owed. The price is
framing in Python: [a relay takes in half of what it did](transport.md) at 10 Gbit/s. An announcement is the whole bitmap of a version, not a change to it,
so a later one replaces an earlier one in the queue, and the queue is bounded.

**A relay seeds each piece to two workers if it brought it over the link, and to one otherwise.** With the copy for the other relay, each of two relays sends
two copies, where the trees sent 3.2.

**A stalled worker tells its relay, which decides.** The sketch let any stalled worker download from a relay. But workers usually stall together, for one
reason, and then all 300 would. So the relay unchokes two, introduces the rest to them, and raises the number only for those that stall again.
It first doubled it, which was too slow where workers reach no peer at all: the last of 200 had a version after 35 to 40 s. With a factor of eight that
is 20 to 25 s. We feared for a cold region, but a simulated one of 100 got quicker (114 to 85 s, and 3.1 to 1.9 copies, with one seed), and five other cases hardly moved.
An overloaded relay took on 18 workers with it, though, where its test allows 8. So the factor stays two in a round in which two unchoked workers have stalled. The cold region still took 85 s.

**Relays announce what they have requested over the link**, and not only what they hold. Ownership alone made a relay that had just come back cross for
pieces that its sibling had already taken on.

**A relay uses one store at a time.** We first asked the least busy store, as among peers. Three connections then shared the link, every piece arrived
late, and the region could pass on nothing meanwhile.

**Standing requests on the link.** We guessed that announcing and then requesting would do there too, and it didn't. It adds a round trip to every
version, and on a link of 2 Mbit/s three stores' announcements to two relays were several percent of a delta. A relay now requests its share of a pending
version in advance. To keep silence meaningful, a piece is owed from the moment that *any* store announces it, so stores can announce only twice a second.

| `fleet900` while it was being built; one run each | Median; worst | Link bytes over a delta's | A relay's copies |
|---|---|---|---|
| The first mesh, 900 workers on 32 cores | 7.16; 7.42 s | 1.10 to 1.15 | 2.2 |
| 225 workers on 8 cores: the trees | 7.07; 7.85 s | 1.089 to 1.127 | 3.2 |
| The same machine: standing requests, and less CPU | 5.22; 5.45 s | 1.086 to 1.118 | 2.1 |

The simulator had promised much more than the first mesh gave. The reason is that the workers of `fleet900` share their cores, and a profile showed that
about half of their time was not spent on versions at all. Each process started two threads a second to look at its keys and its configuration. Those went,
peers now send a heartbeat every 30 s and not every 5, and a worker no longer announces to a peer what that peer has announced itself. So part of the gain in this table
is not the mesh's, and the trees would have had it too.

## Against the trees

[The benchmarks of that time](earlier-figures.md) have the runs. On separate machines the tail that we set out to cure is gone: 290 new workers served after 46 s and not 164,
a relay sent 2 copies meanwhile and not 9.9, and 300 workers take 1.14 times as long as 10, and not 1.46. `fleet900` gained less than we aimed for, 0.87 of the trees' median against 0.8,
and its link carries 1% more, which was over the limit already. Our guess, which the table above supports, is that what remains there is the workers' CPU: half of them serve only after 5.7 s with either design.
`standin` is 4% slower, all of it in `publish`.

## Dense deltas in a row: not solved

This was [solved later](bugs/t3-dense-deltas.md).

Four deltas that each need 15.5 s of the link are published 11 s apart. The link stays full and the last is on time, but the middle ones arrive with it. The logs show
why. Up to six connections share the link very unevenly, and one of them delivered a piece only every 4 to 6 s. A request can't be taken back, or taken over by the other
relay, so its pieces waited for 25 to 44 s while the other connections carried later versions. We tried three rules, each in four runs, and kept none.

| Seconds for each of the four; about 26, 32, 37 and 43 are allowed | First | Second | Third | Fourth |
|---|---|---|---|---|
| As it is (two runs) | 28 to 30 | 53 to 56 | 41 to 45 | 33 to 34 |
| A second store may owe only as many pieces as it has just sent | 23 to 43 | 39 to 57 | 42 to 47 | 30 to 36 |
| A version that nobody awaits yet stays off the link while an earlier one is owed | 18 to 28 | 38 to 53 | 49 to 51 | 36 to 38 |
| So does one that is awaited, if it was wanted while pending | 22 to 23 | 30 to 38 | 56 to 62 | 45 to 51 |

Strict order helps the first two, and then costs the last two more, presumably because the link idles while a starved connection speeds up. In one of those last runs a delta of 20% also cost the link 1.24
times its size. Ordering can't cure a starved connection. The next thing to try is a request that can be cancelled, so that a quick connection takes over from a slow one.

## What it costs

- **A frozen store or relay is noticed later**: a version took 5.2 and 8.8 s where it had taken 4.0 and 7.2 ([transport](transport.md)).
- **A relay's four copies hold for the faults that we promise to survive, and not for all.** [The simulation](mesh-simulation.md) has the cases: many workers with no
  peer at all, half the workers withholding, and a cold region whose relays are empty too.
- **It is not as small as we hoped.** The aim was 1,300 lines and 12 durations. The durations are ten, in one record, and one more in the relay's prefetcher. The pure
  decisions and their messages take about 920 lines. But with the connections, the worker's cache and bootstrapping it is about 2,800, against 2,838 for the trees. Small
  questions still use hedged requests, which have 200 lines and six durations of their own.
- **Three exceptions have crept in**, and each marks a place where "both relays want every piece, and every piece has a seed" is false: a relay owns the pieces that it needs for
  a repair, a worker that is behind asks at once for a piece that nobody seeds, and a relay owns nothing until its siblings have heard of it. If a fourth is needed, relays
  should announce what they *want* as well, and ownership should be divided among those that do.

The trees can still be run, by their commit: `python -m benchmarks.alternatives.striped_trees`.

## The design as built

### Getting a piece

If a node could be asked for a piece that it didn't have yet, its silence might mean a slow trainer, a dead machine or a
lie, and no timeout could tell which. So **a node requests only what a source has announced**, as in BitTorrent. A source
answers at once, with the item or a refusal. Silence then means failure.

Workers, relays and stores that repair each other all follow this rule through one class, `Scheduler`, which does no I/O
and reads no clock. It asks the least busy source for the lowest missing item that the source has announced. A source is in one of three states:

| State | The source | The node that subscribes to it |
|---|---|---|
| Idle | owes nothing. | may send it requests. |
| Sending | owes replies, and is within its deadline. | lets it owe 2 if it is a peer, 3 across the link, and otherwise 6, and beyond those what it has just been sending: up to 256 MiB across the link, and 64 MiB in a region. Another relay may owe what the link brings in half a second, up to 128 MiB. |
| Overdue | has missed its deadline. | asks others for what it owes, and asks it for nothing more until it replies. |

Subscriptions run on channels, whose bytes the *pump* moves on one to four native threads, so that a piece is not copied on the event loop. Heartbeats and announcements overtake it.
A node reads on while earlier replies are checked and written, and tells the scheduler of them in the order that they came.

### Spreading in a region

A relay that served each of its workers would send hundreds of copies. So workers feed each other, and the relay is their
tracker. Each worker subscribes to every relay of its region, picks three peers from their random lists, and subscribes back to
those that pick it, up to six peers in all.

The relay that downloaded a piece announces it to two workers, and the other relay to one. BitTorrent calls this super-seeding. With the
copies that they give each other, each of the two relays sends two copies of a version.

A host that holds a [part](../docs/replicas.md) of the model fetches only the pieces that touch it. Its peers are the hosts with the same part, and a relay seeds each part apart.

A cluster's first version has no base from which a worker could know its layout. So the trainer signs an *outline*, which is the layout alone, and
workers fetch and decode that version while it is published.

### Overdue sources and stalls

Two things start a fallback. A source is *overdue* when it misses the deadline for a reply. And a version has *stalled* when a node is waiting for
it and nothing of it has arrived for 5 s. A fleet that is merely slow must not fall back, so any delivery of that version or an earlier one counts as progress.

### A source is slow or frozen

A large piece may need longer than the deadline, so bytes that arrive put the deadline off. Within a region they do so only by
six times what they usually take, or a source could hold a request by trickling.

A peer that freezes is overdue a second after its last bytes, and other peers are asked for what it owes. After 15 s
more it is disconnected, and a worker that is short of peers picks another. No other worker has to be told.

A store that misses its deadline is disconnected, and another is asked. So is one whose pieces have come from elsewhere meanwhile.
A relay uses a second store beside the first only if the first is very fast, or has been the region's only connection for 5 s.

### A worker's peers don't supply it

Such a worker stalls, tells its relays, and replaces a peer, though it keeps two that have really delivered. Many workers usually stall for
one reason, and serving them all would swamp the relay. So it *unchokes* two (one for a compacted keyframe), which means that it announces to them all that it holds, and it
introduces the stalled workers to each other. For those that stall again it raises that quota eightfold, or twofold if unchoked workers have stalled too. If more than four unchoked workers
stall with requests queued, the relay itself is too slow, and it starts again from two.

| The trouble | What happens |
|---|---|
| One worker that joins many times uses up the quota, or has it start again for ever. | A worker that stalls three times running for what the relay holds, at first for the same item, is *rescued*: it is unchoked beside the quota, and only a stall of its own chokes it. A bootstrapping worker needs seven stalls. A few, drawn by lot, are rescued sooner, to feed the rest. |
| Peers send just enough of a delta that it never stalls. | A worker may lack all of a delta for 10 s after the commit, and none of it after 20. If it is *late* by that, it tells its relays every second. One that has the whole delta shows it what it has lacked for 5 s. The worker takes that an item at a time, even if a peer owes it, unless its peers have it and are delivering more quickly than that relay last did. |
| Peers do the same with a keyframe. | A worker that is mostly idle between deliveries tells its relays what no peer has, which counts towards a rescue. |
| A worker is two or three versions behind, and so is close to refusing rollouts. | It reports a stall at once for an item that no source has announced, unless it heard of that version while it was pending. If a delta still doesn't come, it says so every second, and the relay unchokes two more such workers a second. |
