# Is a small cluster still as fast?

This is about the first design for large models. Its groups of stores and its window on the link were not kept.

**Problem.** The design for large models brought ranges that end at layers, groups of stores, parts, replicas, a new publisher, and a window on the link.
A cluster with one group and two relays is the small case of that design, and should be no slower for it. Nobody had timed that.

We ran the commit before all this (e7a5425) and one after it in turn, three times each, on a 32-core EPYC VM that ran nothing else. Every run is given, and every byte was right.

## The stand-in

`python -m benchmarks.fleet --profile standin --versions 6 --rest 2 --compare none`, with fresh seeds. A run has a keyframe, four even deltas of 33 MB,
and one of about 25 MB whose changes lie in a few tensors. That one is the worst in every run.

| | Before | After (999d81d) |
|---|---|---|
| Time-to-fleet, median | 4.03, 3.92, 3.93 s | 3.72, 3.96, 4.21 s |
| Worst | 5.21, 5.17, 5.21 s | 5.27, 5.65, 5.33 s |
| `publish` blocks, median | 3.52, 3.25, 3.52 s | 3.51, 3.27, 3.85 s |
| Link bytes over an even delta's | 1.064 to 1.065 | 1.063 to 1.066 |
| Over the concentrated delta's | 1.068, 1.073, 1.073 | 1.073, 1.083, 1.081 |
| The first keyframe | 70.6, 38.6, 38.7 s | 42.6, 49.7, 43.9 s |
| A worker's CPU for it | 41.9, 18.5, 19.5 s | 23.9, 27.6, 26.2 s |

- **An even delta takes as long as before**, although the model now has 122 ranges and had 65. All but 0.1 to 0.5 s of it is `publish`, on the trainer's one core.
- **The concentrated delta takes 2% longer**, and costs the link 1% more. Half of its time comes after `publish` has returned, in both commits.
- **The first keyframe takes about 5 s longer, and we don't know why.** The time is the workers' CPU. (The very first run, of 70.6 s, was slow in every role, on a VM that had just started.)
  We guessed that workers now make more snapshots for each other, since they begin on a keyframe before all of it is announced. Undoing that showed no gain, but the machine was too busy to tell.

## A fast link

`make bench-link ARGS="intake --idle-s 3"`: one relay behind 10 Gbit/s and 150 ms. The clock runs until the last piece is in the region.

| Seconds | Before | After (e03afb0) |
|---|---|---|
| A keyframe of 2 GB, on new connections | 6.93, 5.30, 5.10 | 6.59, 6.49, 6.89 |
| On used connections | 4.15, 4.15, 4.03 | 4.45, 4.48, 4.97 |
| 1,045 pieces of 1.4 MB | 4.40, 4.45, 4.47 | 4.74, 5.15, 5.39 |

The window is the number of replies in the last second. From idle it goes 4, 4, 8, 16, 32, with a round trip for each step, and a fast link needs about 40.
A usual delta doesn't pay for that, since it comes by a standing request. Keyframes, missed versions and dense deltas do, once each.

The count was too low because it stood for a second that had not yet passed. Now, if a transfer is less than a second old and its bytes so far come to 16 MB/s, the count is scaled to a whole second.
A slower link is treated exactly as before. We did not keep the window from one transfer to the next, because it counts replies, and the next transfer's may be a hundred times as large.

| Seconds, on another VM of the same kind | Before | With the scaled count (b9caebe) | Ratio of the medians | Without it |
|---|---|---|---|---|
| A keyframe of 2 GB, on new connections | 7.20, 5.23, 5.97 | 6.84, 6.88, 7.16 | 1.15 | 1.25 |
| On used connections | 4.64, 4.15, 4.07 | 4.70, 4.56, 4.68 | 1.13 | 1.08 |
| 1,045 pieces of 1.4 MB | 5.18, 4.51, 5.14 | 5.04, 4.74, 5.67 | 0.98 | 1.16 |

**That helped the small pieces at best.** Pair by pair they took 0.97, 1.05 and 1.10 times as long as before, against 1.08, 1.16 and 1.21, and the noise is as large as that gain.
A keyframe still takes 0.5 s longer on used connections, and 1 to 1.5 s on new ones. The window explains part of that: the other stores are asked only once the first has sent a large piece,
so their connections speed up later. Asking all at once is what a slow link can't bear. We expect a fixed cost for each transfer, but have timed no other size. The keyframe also has 246 pieces where it had 182.

## The overhead on a slow link

`python -m benchmarks.fleet --profile fleet900 --workers 3 --regions 1 --versions 6 --rest 4`, once, on a busy machine: 2 Mbit/s, and deltas of 357 kB. The model has 10 ranges, where it had 7.
The eight deltas cost the link 1.085 to 1.112 times their size, so the aim of 1.1 is still missed. With 300 workers and smaller deltas it had been 1.11 to 1.14.

| | Of a delta's size |
|---|---|
| Packet headers towards the region, calculated as 66 bytes for each 1,448 | 4.6% |
| All else towards the region: TLS, frames, announcements, the head, and packets sent again | 1.1 to 1.8% |
| From the region. One acknowledgement for each packet would be 4.6%. | 2.7 to 5.2% |

So TCP alone may take 9.2 of the 10% that are allowed, and our own messages are under 2%. We found nothing cheap to remove.
