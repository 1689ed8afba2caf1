# Cutting a delta by its coded size

**The problem.** A delta's pieces were cut by the weights that they cover. When the changes sat in a
few tensors, one piece was most of the delta, and each hop stores a whole piece before it forwards it.
With 120 MB of weights, 4 MB of changes reached the fleet in 5.3 s if they were spread evenly. In one
tensor they took 16 to 17 s, and crossed the link 2.1 times. At 140 GB a piece could be 128 MiB, where
a usual one is about 2 MB.

| Option | For | Against |
|---|---|---|
| Plan smaller pieces, always | Nothing to decide while coding | A usual delta has 1,045 pieces at 140 GB, and would have 16 times as many. Each costs every node a request. |
| Cut the whole delta by coded size, and number the pieces in turn | The most even pieces | An index depends on all that comes before it, so a rank waits for the others before it sends. |
| **Cut each planned range by coded size, with indexes of its own** | No rank waits. Indexes follow the chunks, however the trainer is sharded. | Indexes have gaps, and nobody knows a version's pieces until its manifest exists. |

**The choice.** Range `r` becomes 1 to 16 pieces, with the indexes `16r + part`
(`cut_range` in `codec/piece.py`). A usual step codes to between 1.1 and 2% of the weights, so a range
is cut when it passes 2.5% of a full range's size. It gets the fewest pieces that stay under that size,
and the largest of them is made as small as it can be. The manifest now lists each piece's index.

At 140 GB a range is cut above 3.4 MB, and a dense one makes 16 pieces of 8 MiB. The largest piece is
now a keyframe's, so the most that a node accepts fell from 129 MiB to 17 MiB.

**The cost.** A usual delta of 512 MB has the same 69 pieces as before. Deciding not to cut a range of
128 chunks takes 13 µs, and cutting a dense one 0.3 ms. These are medians for one `publish` of that
delta, on a machine with three to four times as much work as cores, so the wall times are rough:

| Runs | CPU, before | CPU, after | Wall, before | Wall, after |
|---|---|---|---|---|
| Side by side, 20 versions | 0.58 s | 0.56 s | 0.62 s | 0.64 s |
| In turn, 8 versions, three times, as the load rose | 0.61, 0.60, 0.51 s | 0.54, 0.62, 0.56 s | 0.77, 1.22, 1.06 s | 0.86, 1.29, 1.38 s |

## Slices

**The problem.** At first a piece held whole chunks. On a link that is scaled down for 120 MB, a chunk
that doesn't shrink is a second of the link, and 0.4 s for every copy at every hop. So 4 MB in one tensor
still took 7.3 to 11.6 s, against a limit of 8.55 s, and 5.0 s when spread evenly.

| Option | For | Against |
|---|---|---|
| Cut a range's whole coded stream into equal parts | The most even pieces | Nothing of a range can be decoded alone, so one chunk costs a fetch of up to 128 MiB. |
| **Slice only a chunk that is over the limit** | A usual delta is the same, byte for byte. A join copies about 1 MiB. | A second kind of header. |
| Also allow 32 or 64 pieces in a range | Slices of the usual size | Every announcement's bitmap is two or four times as long, in usual deltas too. |

**The choice.** `cut_range` counts a chunk that is over the limit as several pieces. Each slice has its own
signature, so stores, relays and peers treat it as any piece. Only those who decode call `join_slices`. With slices
alone, 4 MB in one tensor took 5.5 to 9.5 s in 27 runs, with a median of 6.0 s, on an overloaded machine.

**What the slow runs showed.** The link was idle in them, and smaller pieces would not have helped.

- A relay asks its busy store for what any store has announced. If the trainer had not reached that store yet,
  the refusal moved the relay to a second one, whose connection started on a full link and stayed slow. Such a
  refusal no longer counts against the store. After that, 32 runs took 5.3 to 8.4 s, with a median of 5.7 s.
- **The rest of that tail is not cured.** Two connections that start together overflow the link's queue. Linux's BBR
  takes the loss for a policer, and holds a connection to its share for 48 round trips: `ss` showed a constant
  2.8 Mbit/s for 4 s, of which 3 were on an otherwise empty link of 8.6. The other relay can't take over what has been requested.
- Of four dense deltas in a row, the first took 39 to 40 s where 26 s is allowed. Each relay had 32 requests at each
  of three stores, which was 16 s of the link. A slow connection kept its pieces for 30 s while the others carried the
  next version. A store now owes only what it sends in about `link_deadline_s`, and at least 10 pieces.
- A worker that had waited for one version's manifest turned to the next if that had been committed meanwhile, and
  so served only every second one. It now builds the version that it waited for.

`make bench-fleet ARGS="--scenario uneven --regions 2 --workers 6"`, in seconds, with misses in bold:

| | 4 MB together, twice | 12 MB together | Four dense deltas in a row |
|---|---|---|---|
| Allowed | 8.7 | 19.9 | 26, 32, 38, 44 |
| The trees of 334e68c | **18.4, 14.7** | **28.8** | **44.2, 44.1, 52.4**, 39.1 |
| Slices | 5.9, 5.9 | 15.8 | **39.9**, 28.6, **50.7**, 39.4 |
| And the refusals and the worker's target | 6.5, 6.7 | 14.5 | **39.8, 59.2, 47.6**, 35.9 |
| The same again | 7.1, 7.1 | 18.4 | **39.4, 56.3, 49.1**, 37.6 |
| And short queues at the stores | **9.1**, 6.3 | 15.0 | 24.2, 29.6, **47.1**, 36.0 |

In the last run the second delta was served just after the fourth had been committed, and the third was served with the fourth.

## Limits


- A piece can still be a sixteenth of a range: 256 KiB in a small model, which is 2.5 times the usual limit.
- A range's first piece leaves only when all of the range is coded.
- Indexes are below 2^19, so a delta has at most 32,768 ranges: about 4 TB of weights.
- In a usual delta every index is a multiple of 16, so `index % n` would give one node all the work
  when `n` is 2 or 4. `PieceName.turn` is for that.
- A cut can fall inside a span. `export` and a restarted trainer work span by span, and may fetch such
  a piece twice.

## The design as built

Each hop receives a whole piece before it forwards it, so one large piece would delay the whole fleet. A piece usually covers a *range* of up to 128 MiB of
the weights, but a range with many changes is cut into as many as 16. The trainer signs each piece, so any node can check it
before the manifest exists. Ranges end where layers and experts do, so a host that holds a part of the model fetches little else.
