# A new layout while a worker gathers the weights

**The problem.** A worker that had nothing, or had fallen below the floor, began again whenever the layout changed. With a tensor of 16 bytes added at each
version it never served, and one such version took a start from 54 s to 103. [The same fault for small files](bugs/h7-file-changes-size.md) had been fixed by a
special case, which held only while the weights' layout was equal.

Three things were lost at a new layout: the bytes, whose offsets shift; the record of finished spans, whose edges shift; and the spans on their way.

## Options

| Option | Verdict |
|---|---|
| Copy into a new buffer. | A worker below the floor has an active buffer, so this needs room for three. Not built. |
| Keep the old layout until the end, and place each snapshot's chunks by key. | It moves the bytes only once. But peers could not be offered finished spans, and added tensors would have nowhere to go. Not built. |
| **Move the chunks within the file, hash them, and match the hashes with manifests.** | Chosen. Tensors have one order in every layout, so chunks that go down are moved first to last, and those that go up last to first. |

The moved chunks are hashed, and not just renumbered, because the file does not always survive: a cleaner may have deleted it, or it may have to shrink under a
paused reader. Hashing needs no knowledge of those cases. `find_what_it_holds` and `spans_held` also ask nothing about where the bytes came from.

The spans on their way are finished before the move. A slow NIC shares its rate among six or more requests, so each may take longer than a step, and to
cancel them at each step could keep a worker out for ever. That is reasoned, and was not measured alone.

## Figures

From `tests/simulation/test_new_layouts.py`: 128 spans, a NIC that needs 40 s for them, and a new layout every 7 s. The figure is the copies of the weights taken.

| Case | Before | After |
|---|---|---|
| A restart, with no change of layout | 0.99 | 0.99 |
| A restart; each version adds a tensor first, midway or last | not served in 90 s | 1.03, 1.01, 0.99 |
| A restart; each version drops a tensor, or resizes one | not served in 90 s | 1.01, 0.99 |
| A running worker below the floor; each version adds a tensor first | not served in 90 s | 1.04 |
| A region that restarts behind a keyframe, likewise, with the link as slow and a small cache | 2.80 | 1.10 |

With real processes, 56 MB and a NIC that needs 53 s, a start across one added tensor took 54 s, where it had taken 103.

## What it costs

- A span whose new edges take in a chunk that is lacking is fetched whole. That is at most one at each end of a run of finished spans, so a worker keeps to one starting point.
- Each new layout costs a gathering worker one pass of `memmove` on one thread, and one of hashing. At 140 GB that should be about 20 s, which was not measured.
  A worker that follows the head by deltas pays nothing, since its active buffer is the base.
- The small files, and the chunks under a header that grows, pass through the heap.

## What an independent try found

No fault. Three real workers followed 283 versions of 40 to 90 MB, in which tensors were added, dropped, renamed, swapped, reshaped, resized and given other dtypes. Meanwhile they were killed, wiped and
paused, with pins held. For 88 of the versions, shared memory had room for only two of the largest recent version and 300 kB. All 755 pins had the right bytes and files.
With a model of 400 MB, a start across three added tensors took 425 MB, and waking after three took 9 MB. A worker that is killed takes the whole model again, whether or not the layout has changed.

## The design as built

The layout is the tensors' names, dtypes and shapes. A delta codes each chunk against the chunk of the same tensor in its base, wherever that lies,
so an added tensor costs the link only that tensor.

A worker has no room for a third buffer. So the standby buffer's file gets a new name and the new size, and keeps
its memory. Only one that would have to shrink under a reader is given up for another.

A worker that is still gathering the weights keeps what it has. It finishes the spans that are on their way, moves the chunks to their new places
in that file, and hashes them. It matches those hashes with the manifests, and so knows which spans of the new layout need only deltas.
