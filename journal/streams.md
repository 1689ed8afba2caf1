# Coding tensors as they arrive

## The problem

Trainers built on Megatron hand over one gathered tensor at a time, and free it for the next. `publish` refused such an iterator. The verl backend copied the whole model first, so nothing overlapped, and each rank held two shares.

A publish needs the whole layout before it codes anything. The layout numbers the chunks, cuts the pieces, and decides which rank codes and packs each. A stream reveals it only at its end.

## The options

Only the chosen one was built. The first is also its fallback, so it has figures.

| Option | Verdict |
|---|---|
| Copy the stream, then publish a state dict | It holds two shares, and nothing overlaps. |
| Code each tensor against a base that is kept by name, and run the protocol after the stream | The upload can't overlap, and at 141 GB the upload is the longer part. |
| Have the caller declare the layout | Exporters don't know it either, short of a dry run of their collectives. |
| Expect the last stream's tensors | **Chosen.** The ranks offer what they had last time, and the protocol runs unchanged beside the stream. |

If the expectation was wrong, the attempt is abandoned once every stream has ended. Each rank copies what it had coded back out of its base, and the call goes on as a state dict's would.
So a lacking tensor is refused by the same check as ever, and an added or moved one is published.

## Ranks that wait for each other

A stream's items may come from collectives. So rank A must never wait, between two items, for something that needs rank B's stream to go on. That ruled out three simpler designs:

- **The outbox's bound.** It counts the codings of unfinished pieces, and relies on all ranks coding in one order. A stream's order is the trainer's, so only whole pieces count against its bound.
- **Reading helpers' messages in turn.** An unread message holds up its sender, so a packer reads all of them as they come.
- **Finding out whether every rank gets every tensor,** by comparing the first names. A rank that gets nothing from the first collective goes on to the second, and waits there for the rank that is waiting for its name.
  So the caller says it, with `Replicated`.

For the same reason the ranks agree on whether to expect their streams before any begins, and a stream is read to its end after a failure.

Under `Replicated`, giving each tensor to one rank would make the ranks copy in turn, since they get each tensor together. So each large tensor is cut among the ranks, between chunks, starting at a rank that its name chooses.

## Replicas that disagree

At first the ranks compared only the 64 elements at each end of a tensor. Ranks that differed elsewhere published a mixture with no error, and verl's backend gave `Replicated` without asking its user.
A step changes few weights, so even a whole tensor of the wrong step could pass.

| Option | Verdict |
|---|---|
| Every rank hashes every tensor, as a state dict's replicas do | Each rank would fetch the whole model from its device. |
| Each rank also checks its neighbour's share | It is cheap and even, but two groups that disagree are compared only where they meet. |
| Say in the manual that it is the caller's word | A framework's user never gives that word. It stays as `compare=False`. |
| Rank 0 takes checksums of all other ranks' shares | **Chosen.** The version then has exactly rank 0's bits, or there is none. |

The checksums are the sums of rows and columns that patched engines use, so a device can take them itself. They add up, so rank 0 makes two passes for each tensor however many ranks there are. They find accidents, and are no hash.
On a CPU that pass is not free: in the run below it added 0.33 s to a commit of 12 GB, and 0.34 s to the time for which a snapshot blocks. We expect far less on a GPU, and have not measured it.

## A stream gets a state dict's checks

A stream first had a copy of some of a state dict's checks, and the copy lacked those of DTensors. One rank could publish only its own experts, or enter a collective alone and hang. Both now run the same code.
A DTensor that the ranks would have to exchange is refused in a stream, since they meet only before it, and a rank that failed within it would leave the others waiting.

A stream that was not as expected also offered its cast tensors as if they had been given in that dtype, so rank 0 could not see that a scale had been rounded. It now offers what it was given.

## Copying before coding

A tensor on a device has to be copied, and goes through a few blocks of 8 MB. At first every tensor did, but on an idle 32-core VM that copy made a stream of 12 GB take 1.6 to 1.8 times a state dict's time: eight ranks' copies are bound by memory, at 0.35 s.
So a large tensor in host memory is now coded where it lies, while the stream waits. Only its last 2 MB for each thread are copied, which keeps the coder busy while the next item is made.

`python -m benchmarks.streams --layers 7 --ranks 8 --threads 3` then ran once on that VM:

| Way | Seconds to the commit | Times a state dict's |
|---|---|---|
| A state dict | 1.33 | |
| A stream to each rank | 1.19 | 0.89 |
| A stream to all ranks, with `compare=False` | 1.20 | 0.90 |
| A stream to all ranks | 1.53 | 1.15 |

**These ratios don't show that the target of 1.2 is met.** The state dict had taken 0.70 s in [the earlier run](packs-and-patches-timed.md#the-rest), and the streams 1.12 and 1.25 s. So something other than coding set the commits' pace this time.

## The first figures

`python -m benchmarks.streams --hidden 4096 --layers 2 --ranks 3` publishes 0.86 GB from three ranks of one thread each, with the other nodes on one core. Each figure is the median of three deltas, **on a very busy machine**.
Each cell has two runs, of which the second had `--fleet`.

| Way | Seconds to the commit | Times a state dict's | Processor seconds of a rank | Memory, in shares of 0.29 GB |
|---|---|---|---|---|
| A state dict | 0.92; 1.38 | | 0.41; 0.40 | 1.37; 1.50 |
| A stream to all ranks, with a barrier before each tensor | 1.03; 1.68 | 1.12; 1.22 | 0.50; 0.56 | 1.63; 1.70 |
| A stream to each rank | 0.89; 1.54 | 0.98; 1.12 | 0.47; 0.52 | 1.68; 1.74 |

A stream's processor time is higher by about one copy, which takes 0.08 to 0.10 s. A stream that was not expected held 2.5 shares. The target is 1.2 times a state dict's time at 12 GB over 8 ranks, which these runs are too small to show.

## What is left

- A restarted publisher that doesn't call `resume` holds two shares in its first call, since it fetches the head before it codes. It could fetch the head in parts, but a head that turned out to be lost would then fail the call.
- FP8 needs a first pass for its scales, and a chunk that lies across ranks needs their loans. Both keep the stream whole.
