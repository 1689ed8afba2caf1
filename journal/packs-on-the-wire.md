# Packs on the wire

## The problem

A delta of 1 TB has 24,612 pieces of 440 kB, and the link leaves 0.37 ms for each. With [packs from the trainer](packs.md) and [write-behind](relay-memory.md), a relay still held the GIL for 0.88 ms a piece.
That was sampled with py-spy on 4 cores of a busy machine, with all of the pieces, but tiny ones. The 21.6 s of one relay were spread widely:

| | Seconds |
|---|---|
| Handing each piece to a thread, and a task for each | 3.0 |
| Setting and testing single bits in bitmaps of 49 kB | 2.9 |
| Waking the pump for each message that is sent | 1.6 |
| Checking the pieces, and writing them | 1.6, 0.8 |
| Asking again, for each piece, how long a store may be silent and how the sibling stands | 0.9 |

A relay that had fallen behind the commit was worse. For each request, and for each store, it counted through all of its sibling's open requests bit by bit, which was half of its loop's time.

## The options

| | For | Against |
|---|---|---|
| [The first design](packs.md#the-design-of-the-whole): a pack stays whole from the trainer to the relay, in one buffer, and requests name packs. | Packs are full from the first byte. | Standing requests are placed before any pack exists, so stores and relays must agree on a rule for dealing them. One piece that lingers keeps 8 MB in memory. A slow link needs the packs split again. |
| No new frames: a subscriber waits a few milliseconds, and then takes all that has come. | Nothing changes on the wire. | The sender's cost for each message stays, and a relay sends each piece twice. Not built. |
| **Kept:** a source sends the requested pieces that are waiting on a connection as one frame. | There is no new message, and no agreement about packs. Packs grow just when a queue forms. | The first tenth of a second of a transfer has no packs. |

A frame was already a list of messages, so a pack is simply several `Block`s. Only the pump had to learn to carry several bodies with one head. It receives each into a buffer of its own, so every count of memory stays exact.
A request is still one small message for each piece, since a frame of them costs little. The scheduler chooses a pack's worth at once, and takes a pack as one reply.

**The limit on a pack's time.** A pack holds what its connection has had acknowledged in 20 ms, measured over the last 0.1 s or the whole rest before it. So the rate is never an old one.
We rejected the subscriber's own measure of the pace, which can be a hundred times too high after the link has slowed, and the kernel's delivery rate, which a shaper's burst inflates. Neither was tried.
A host of a replica takes its pieces in bursts, so a relay also lets it have an equal share of all that the relay sends.

**The queue between the relays.** With packs, a trace showed the copies between the relays 3 s behind the link. A source in the region earned one more request for each MiB that it had sent in 0.1 s.
So the queue stayed at seven pieces whenever either relay needed longer than that to answer, and the pieces then left memory and had to be read again. Counting 256 KiB as a request did not cure that.
A sibling may now owe as many pieces as the link has brought this relay in half a second, up to 128 MiB. Peers are unchanged.

**Dealing.** A relay deals a large delta to its stores in runs of up to 16 ranges, so that one upload is split less often. The two relays still take turns by range. This was not timed by itself.

## What it gained

`python -m benchmarks.link.delta 1 1 --pieces 2500 --piece-bytes 440000` sends 1.1 GB over the link, with the disks in memory and every byte compared.
The five nodes and the link's emulation shared 4 cores of **a busy machine** (load 83 to 100), so trust the loop's seconds. These are the deltas after a rest.

| | Both relays offer it, s | One or the other does, s | A relay's loop, s/GB | All its threads, s/GB | A store's loop, s/GB |
|---|---|---|---|---|---|
| A message for each piece | 9.50, 8.74 | 4.60, 4.19 | 1.92, 1.86 | 6.5, 6.4 | 0.47, 0.45 |
| Packs | 5.43, 6.06, 5.65 | 3.07, 2.94, 3.01 | 1.07, 1.00, 1.13 | 4.8, 4.5, 5.0 | 0.34, 0.35, 0.36 |
| And the deeper queue and the runs, once | 3.98 | 2.77 | 0.79 | 4.3 | 0.32 |

So a relay's loop spends 0.35 ms on a piece where it spent 0.83. That is only just within the link's 0.37 ms. Its peak memory rose from about 530 MB to about 1 GB.
One later run, with the link's warm-up and the stores' pack files, at a load of about 200, took **7.9 s and 1.55 s/GB**. Starved loops probably kept its packs small ([see below](#what-is-left)), but we did not trace it.

`python -m benchmarks.terabyte --runs 1 --layers 20` is a third of 1 TB: 8,089 pieces and 3.4 GB. It ran on an idle 32-core EPYC VM, before stores kept packs as files and before the deeper queue. Every byte was right.

| | Stored, s | Swapped, s | A relay's loop, s | A store, all threads, s |
|---|---|---|---|---|
| A message for each piece | 16.6 | 18.9 | 10.3 to 10.7 | 24 to 26 |
| Packs | 21.4, 16.8 | 24.0, 17.6 | 10.3; 7.1 to 9.1 | 40 to 43; 25 to 26 |

**That misses 15 s for the whole model by a factor of three or more.** The uploads were the bottleneck, at 200 MB/s. Little then waits on a connection, so packs stay small and gain little.
Three more runs were stopped at a limit of 130 s, most of which the keyframe took. The benchmark now gives the relays that keyframe.

## What went wrong

- A relay announced an item as held one turn of the loop before it chose the item's seeds, and then never announced it to them. Three simulated tests showed that, as a stall of 5 s. Choosing seeds now announces the series itself.
- One schedule of `test_with_no_fault_a_version_needs_only_a_few_round_trips` took 0.55 s of the 0.5 allowed, since a relay's thread was slow to check one small piece.
  A relay now checks less than 512 kB on its loop, as a worker does. The worst of 20 seeds then took 0.33 s.
- One schedule in about a hundred of the largest delta beside a slow relay took 30.65 s. That relay took itself to have recovered, since the test slows only its pieces, and its announcements counted as sent. We changed nothing for that.

## What is left

- A store reads a pack's pieces from its disk one after the other, each in a job of its own. That may limit a connection once the trainer is quicker than the link.
- Workers, and stores that repair each other, take a pack in one message but check each piece by itself.
- A relay whose loop needs over 0.1 s for a turn sends little more than one piece in each, so its measured rate and its packs stay small. We saw that on starved cores.
- The benchmark has one host. A real relay seeds each pack in the tracker of every part, and announces a bitmap of 49 kB to each host up to 50 times a second. That was not measured.
- Uploads and single reads still have a protocol of their own, and the publisher still joins a pack's pieces into one buffer.

## The design as built

**Packs.** A node's cost is mostly for each message, so a source sends the requested pieces that are waiting on a connection as one pack. A relay checks a pack in one job, and seeds it to the same workers.
The first piece of a pack is of no use until the last has arrived, so a pack holds only what its connection has just been carrying in 20 ms, or in 100 ms on a fast connection between servers. A server with a long queue fills its packs at any rate. On a slow connection each piece therefore travels alone, and no piece waits for another to exist.
Each piece of a pack arrives in a buffer of its own, and a host of a replica is sent only the pieces that it has requested.
