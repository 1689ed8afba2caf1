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

**The queue between the relays.** A source in the region earned one more request for each MiB that it had sent in 0.1 s. With pieces of 440 kB that covers only 42 ms, which a pack and its check could use up.
A relay or a store now earns one for each 256 KiB. Peers are unchanged.
