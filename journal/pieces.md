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

**The choice.** Range `r` becomes 1 to 16 pieces of whole chunks, with the indexes `16r + part`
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

**Limits.**

- One chunk is the smallest piece. A dense chunk makes a piece of 1 MiB, which is small at 140 GB but
  is a second on a link that has been scaled down for a model of 120 MB.
- A range's first piece leaves only when all of the range is coded.
- Indexes are below 2^18, so a delta has at most 16,384 ranges: about 2.2 TB of weights.
- In a usual delta every index is a multiple of 16, so `index % n` would give one node all the work
  when `n` is 2 or 4. `PieceName.turn` is for that.
- A cut can fall inside a span. `export` and a restarted trainer work span by span, and may fetch such
  a piece twice.
