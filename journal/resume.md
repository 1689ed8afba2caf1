# A trainer starts from its checkpoint

## The problem

A delta is coded against the head, so a restarted trainer fetched the whole chain and decoded it: for 1.7 GB on one core, 7.1 s where a usual
publish took 1.0. And each rank fetched whole pieces, though it holds a few chunks of each. On 20 ranks that is each delta about nine times, and the keyframe twice.
Yet the trainer has just loaded a checkpoint that is, or nearly is, a version.

The least work is to copy and hash the checkpoint, and then to apply the deltas since and hash the result: about twice a usual publish.

## The checkpoint

| Option | |
|---|---|
| Trust the trainer to name the version | A wrong name would be a wrong base. |
| Hash the weights of the first `publish` | By then a step may have changed every chunk. |
| Send a keyframe after each restart | It takes longer on the link than a step. |
| **`resume` copies the checkpoint into the base, and its chunks' hashes say what it is** | It is the [worker's mechanism](../src/weightrelay/storage/matching.py), and the base is recovered by the same code after a restart, a resume or a failed publish. |

Ranks put a chunk that lies across shards together by lending edges, as in a publish. A rank that held the head already might skip the copy,
but the others would wait for its edges, so none does. Which rank owns a chunk depends on the whole layout, so `resume` plans with the head's files, which the next publish most likely keeps.

## Without one

| Option | |
|---|---|
| One rank fetches each piece, and deals out its codings | The stores send the chain once, but ranks need a second protocol, with its own deadlocks and memory. Not built. |
| Ask for ranges of a piece's bytes | The table must come first, and a rank's chunks are several runs. Not built. |
| **A store sends an excerpt: the piece with only the chunks that a bitmap names** | The rebuilder needs no change. A store reads and hashes the piece once for each rank that asks. |

An excerpt has no signature. But every chunk that is rebuilt is checked against the signed manifest's hash, as those of a compacted keyframe always were.
Only the trainer may ask for one. A test counts the bytes that five ranks fetch.

## Figures

`python -m benchmarks.ranks --resume --restart`, once: 1.7 GB on one core of its own, of a busy machine.

| | Seconds |
|---|---|
| A usual publish (five) | 1.02 (0.92 to 1.13) |
| `resume`, from 2 versions back | 1.41 |
| The publish after it | 1.22 |
| The first publish after a restart without it | 7.08 |

With 3.4 GB and 8 threads on shared cores, `resume` took 2.9 s, and 6.4 of processor time. Usual publishes took 0.45 to 1.3 s, and 1.8 of processor time.
That misses the aim of three times. Our one run of 12 GB was cut off by its time limit.

## What is left

- A lender's copies of its edges aren't brought forward, so the first publish on several ranks sends edges whole.
- Versions before a keyframe that the trainer sent lead to the head by no deltas, so a checkpoint of one matches nothing.
- verl's engine doesn't call `resume`.
