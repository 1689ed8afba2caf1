# A sharded publisher at 140 GB

Twenty machines that each publish 7 GB should take little longer than one machine takes for its 7 GB.
Coding is the same work on each, about 0.8 s on eight cores. Whatever ranks send each other comes on top
of that, and all of it passes through one event loop in each rank. [The first design](ranks.md) had never
run with more than 2.2 GB, so we counted what it would send at the real size.

The design was first built and measured [on an older base](unlanded.md), with groups of stores. [Today's code](#on-cores-of-their-own) has its own figures.

## What a delta cost

`python -m benchmarks.ranks` cuts Llama 70B's layers as FSDP2 does, and counts each rank's bytes, requests
and processor time. One machine can't hold 80 layers. So for this table a throwaway script replaced the
coder by a sleep and the upload of each piece by another, and everything between the ranks was real, with
TLS. The figures are for one rank, the mean over the ranks, and the median of three deltas of 1.6 GB.

| 80 layers | 20 ranks, before | after | 64 ranks, before | after |
|---|---|---|---|---|
| Edges | 145 MB in 413 requests | 1.7 MB in 18 | 32 MB in 185 | 0.4 MB in 63 |
| Codings for packers | 68 MB in 439 | 74 MB in 124 | 23 MB in 402 | 24 MB in 128 |
| Orders that rank 0 sends | 1.4 MB | under 0.01 MB | 3.4 MB | 0.01 MB |
| Processor time on the loop | 1,880 ms | 505 ms | 980 ms | 330 ms |
| The same on rank 0 | 1,900 ms | 600 ms | 1,980 ms | 590 ms |

The machine was a shared 32-core EPYC VM at a load of 80 to 100, which inflates the times, so read
them as ratios. One rank with 4 layers spent 180 ms on its loop in the same script. The wall time meant
nothing there for 20 ranks, which wanted more cores than were free. With 6 ranks and 24 layers a publish
took 1.00 s, against 0.88 s for one rank with 4.

## On separate machines

`python -m benchmarks.machines.large`, on shared VMs of 8 cores whose network is tunnelled through those
cores, with 8.8 GB for each rank. The figures are medians over a run's deltas, and [full-size](full-size.md) has the rest.

| Machines | Weights | `publish` | A rank has coded its shard: quickest, middle, slowest | The middle rank's processor time |
|---|---|---|---|---|
| 1, two runs | 8.8 GB | 1.74 and 2.08 s | 1.33 and 1.72 s | 7.5 and 7.1 s |
| 4 | 35 GB | 2.59 s | 1.44, 1.67, 1.95 s | 8.1 s |
| 16 | 141 GB | **4.41 s** | 1.33, 1.53, 3.57 s | 6.7 s |
| 1, three later runs | 8.8 GB | 1.15, 1.41 and 1.50 s | 1.03, 1.14 and 1.36 s | |
| 16, later, the quietest of 20 | 141 GB | **2.99 s** | 1.33, 1.44, 1.81 s | 6.1 s |
| 1, three runs with the faster kernel | 8.8 GB | 1.15, 1.19 and 1.26 s | 1.01, 0.92 and 1.12 s | 4.6, 4.2 and 4.9 s |
| 16, with the faster kernel, the quietest of 20 | 141 GB | **3.32 s** | 1.11, 1.29, 1.98 s | 5.1 s |

The aim was 1.5 times one machine's time, and **the first run missed it, at 2.1 to 2.5 times.** A rank among 16 does
no more work than one alone, and 12 of them had coded their shard within 1.8 s. But a publish waits for the
slowest, and that VM lost 18 s of processor time to its host in each step. Two others took 2.3 and 2.6 s. No other
rank can take over such work, since only the slow one has the weights. After the slowest rank, the publish took
another 0.7 s, of which 0.4 s went to the stores' confirmation. One machine needed 0.4 s in all for that part.

**The later runs, at 999d81d, missed it too, at 2.0 to 2.6 times.** No machine was slow throughout, but in most steps one was, so the last rank
took 2.42 s at the median. The rest took 0.57 s, against 0.12 to 0.27 for one machine, and 0.34 s of it was the stores' confirmation.

**With the faster kernel, at b8337c5, the miss grew to 2.6 to 2.9 times.** The single machines were the first three of those 16, timed just afterwards. The usual rank
was quicker than before, but [the machines were more disturbed](full-size.md#the-third-run), and the last rank took 2.84 s.

## Edges go as deltas

A chunk that lies across two shards is coded by the rank that has most of it, and the other lends its
*edge*. With 16 ranks only the norms have edges. With 20, nearly every boundary cuts a chunk, and 2.9 GB
were lent at each publish. That is only 2% of the weights, but nearly twice the delta.

| Option | |
|---|---|
| Let chunks follow the shards | The hash would depend on the sharding. |
| Code and hash each fragment where it is | BLAKE3 is a tree, so this can be done. But a shard may end within one of its 1 KiB leaves, a coded chunk would become a list of fragments in every decoder, and pieces would depend on the sharding. |
| Compress the edges | It saves a third. |
| **The lender keeps a copy of its edges, and sends deltas** | No format changes. Edges are coded twice and held twice, which for 2% of the weights is cheap. |

The two ranks need not agree on anything first. The owner's base is the head's bits, as it must be for any
delta. The lender codes against its copy only if that was made by the head's attempt, so after a restart or
a failed publish it sends whole edges once. Each edge carries its hash. If the owner's base has rotted, it
finds the hash wrong, fetches that chunk from the stores and tries again, so rot still costs only bytes.

A lender codes its edges before anything else, and cuts messages by their coded size. So a usual delta
takes one message for each pair of ranks, and a keyframe takes as many as keep the memory bounded.

## Ranges are packed in bundles

A range of 128 MiB lies on about nine of 20 ranks, and each sent the packer 150 kB. A request costs
about a millisecond of the two loops' time when the coder keeps emptying the caches, so the requests cost
more than their bytes.

| Option, for 20 ranks | Requests from a rank | |
|---|---|---|
| A packer for each range | 439 | |
| A piece for each rank's part | none | Every store, relay and worker would handle nine times the pieces. |
| Send whatever has queued for a packer in one request | about the same | A packer's next message is 35 ms away, so nothing queues. Not built. |
| A standing connection for each pair | none | It needs acknowledgements and resending of its own. Not built. |
| **One packer for up to 1 GiB of consecutive ranges** | 124 | The packer has less of the data itself, so 94% of the delta travels, and not 86%. |

A bundle is at most a 64th of the model, so pieces still leave early, and a model
under 8 GB is packed much as before. Larger bundles would save more requests, but the last packer would
finish later: it has to send three copies of 12 MB as it is.

## Smaller things

- **Rank 0 received every rank's holdings and sent every assignment at each publish.** Both now travel only
  when they change. What remains through rank 0 is the chunk hashes and the list of pieces, which are the manifest.
- **Rank 0 did a TLS handshake with nearly every rank at each publish.** It cancelled its long polls when the
  call ended, which closed their connections. They are now left to be answered.
- **A message that had to wait was sent again every second**, as when a keyframe goes at slow stores' pace.
  The receiver now keeps it, and delays only its answer.
- **Every message woke every waiter**, and on rank 0 there is one for each rank. Each sender now has an inbox.
- **The plan visited every chunk**, on the event loop, for 1.0 s with 20 ranks. It now visits shards, on a
  thread, for 0.3 s, once for each sharding. The first delta after the first keyframe pays that.
- **Sealing a piece hashed each chunk's coding separately**, with a handover of the GIL for each. Joining them first
  took a piece from 4.3 to 2.6 ms. This came after the runs on separate machines.
- **A full garbage collection took 0.1 s**, and five of eight deltas had one on some rank. Chunks are now hidden
  from the collector, and fewer objects outlive a span. Three of seven still had one, of about 0.08 s.

One rank alone is as quick as it was: for 4 layers on 4 threads, with the real coder and stores, 1.53 and 1.22 s
before, and 1.16 and 1.19 s after. During a keyframe with slow stores, a rank with a shard of 3.4 GB peaked
0.45 GB above its base.

## The order of coding

In the order of the layers, each host of a pipeline would get all its pieces in one burst. So bundle `i` is coded at the place
that the fraction of `i` times the golden ratio gives it, which spreads any run of bundles over the model. Nothing overlaps the last
piece's way to the workers, so the last two are those of the last quarter that are nearest to a half and a quarter of the largest.
Choosing them from the whole order left one stage of eight with 2 bundles in a quarter where others had 5. We expect the small
ending to gain 10 to 20 ms on the stand-in, and have not measured it by itself.

## One call for many chunks

The base was a buffer for each chunk, and Python made a view, a key and a job for each. It is now flat memory with a table beside it,
and a thread advances up to 48 MiB in one call of the kernel. A new layout leaves the chunks that stay where they lie, and gives back the pages of the rest.
Copying them to a new mapping would have cost a pass, or twice the memory.

One wrong guess: that a job should be at least 4 MiB. With 24 threads, all of a dense delta of 100 MB was then let in as if it were sparse,
and piled up before stuck stores. A job is now at most a twelfth of a thread's share.

## On cores of their own

`python -m benchmarks.ranks`, on an idle EPYC VM of 32 cores, with the stores on the other cores and in memory. Uploads were still one
HTTP request for each piece and store. Each figure is the median of three deltas, with the range; the bare kernel ran after each delta.

| Ranks x threads | Weights | `publish`, s | Its processor time, most of any rank | The bare kernel, s |
|---|---|---|---|---|
| 1 x 1 | 0.96 GB | 0.92 (0.91 to 0.95) | 0.86 | |
| 16 x 1 | 15.4 GB | 1.92 (1.87 to 1.93) | 1.52 | |
| 1 x 1 | 1.7 GB | 1.76 (1.56 to 1.81) | 1.72 | 1.35 (1.26 to 1.44) |
| 1 x 16 | 12 GB | 2.78 (2.65 to 2.85) | 13.2 | 0.77 (0.76 to 0.83), in 11.4 core-seconds |

**Sixteen ranks took 2.1 times as long as one, where the aim was 1.5.** With one core for a rank, its 90 messages of codings
and their TLS come out of the coder's time. **`publish` ran at 77% of its kernel on one thread, and at 28% on 16**, where the aim was 85%.
On 16 the processor time is within 15% of the kernel's, so the threads were waiting; we have not found for what.

On another, busy machine, a delta of 1.7 GB on one core cost 0.66 s in the kernel, 0.02 s round it on the coding thread, 0.03 s to seal 66 pieces, and **0.24 s
on the event loop**. A profile put the uploads first there. The first job was coded 22 ms after the call. On 8 threads the loop also spent
about 0.2 ms on each job: going from 328 jobs to 131 took it from 235 to about 200 ms, and Python's time on the coding threads from 113 to 45 ms.

## Not solved

- Most of a delta still crosses between ranks once, before its three copies go to the stores. A keyframe's pieces
  are the same however the trainer is sharded, so 26% of it does too on 20 ranks, and 62% on 64.
- A rank that falls 32 MB behind with the third copies cancels the oldest, and the stores then repair them. That is
  three pieces of a keyframe. We have not measured how often it happens on separate machines.
- Rank 0 still exchanges seven small requests with every rank in each publish. At 64 ranks those and the manifest are nearly half
  of its loop's time, and at some hundreds it will need a tree.

## What an independent try found

- **A sharded Llama 70B could publish no delta.** A rank's codings run on across the ranges of a bundle, and the packer gave each whole to the range of its first chunk. Pieces then grew past what a manifest allows,
  with the plans for 2, 8, 16 and 64 ranks. Where a range was left empty, as in an uneven model of 100 MB on 2 real ranks, `publish` raised `IndexError`. The tests had checked the plan at full size, and the packer only at a small one.
  The packer now cuts codings where ranges end, and is tested with the full plan.
- **A lender with many threads could send no first version.** It sent 4 MB of edges for each thread in one message. With 64 threads and 450 experts on 2 ranks that passed the limit, and the error said that the owner was lost.
  It now codes at most 16 batches before it sends. The limit also left no room for the sizes and hashes of a range that does not shrink.
- No wrong bit was found in 211 versions on 1 to 5 ranks, among failed publishes, rot in bases, edges and disks, tensors that changed during the call, new layouts and shardings, resumes and rollbacks, nor after 35 interrupted calls.
