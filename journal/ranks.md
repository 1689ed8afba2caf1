# Many ranks, one commit; and a publish that doesn't block

No rank of a 70B trainer holds the model, and one process can't code 140 GB in a few seconds. The
ranks have to share the work, and still give the hash that one process would.

Counts and processor times below come from a throwaway script round `make_plan`, on the shapes of
Llama 70B (141 GB, 134,729 chunks) cut as FSDP2 cuts them, on a shared 32-core Xeon Sapphire Rapids
VM. Options without figures were weighed and not built.

## How ranks talk

| Option | |
|---|---|
| The trainer's own collectives | needs torch, hangs for as long as they do, and can't run behind the training step |
| Keys in etcd | no new port, but edges and hashes are megabytes, and would load the log that workers' freshness rests on |
| Through the stores | everything crosses twice, and two stores may each hear half of the ranks |
| **Each rank listens, with the trainer's certificate** | the same server, client and TLS as every node; costs one known port |

Only rank 0 holds the fence, so the log and its proofs are unchanged. It gives itself the same
orders as the others, and one process is a group of one, without a listener.

**Calls are matched by count.** Otherwise a rank that wakes from a freeze would offer step 7 to the
others' step 8, and a mixture would be committed under a hash that checks. So a restarted process
can't rejoin alone: it doesn't know the count. `step` is compared as well.

**A lost rank costs `publish_timeout_s`, even a dead one.** Failing at the first refused connection
would be quicker, but the job is about to be restarted anyway, and a blip would cost a version.

## Shard edges

Chunks are part of the hash's definition, so they can't follow the shards. Refusing shards that
don't end on a chunk would refuse every norm. So the rank with most of a chunk codes it, and is sent
the rest. We guessed that this was a few bytes, and could go through rank 0. It isn't:

| | letters | share of the weights | busiest rank, over the mean |
|---|---|---|---|
| 8 ranks | 1,135 | 0.005% | 1.00 |
| 64 ranks | 17,943 | 1.5% | 1.02 |
| 64 ranks, and an MLP of 29,568 rows, as Qwen 72B has | 32,823 | 4.2% | 1.11 |

So they go directly. A rank takes at most four unread letters from another, which bounds the memory.

## Pieces

We first cut pieces wherever the owner changed. That is simplest, and **a wrong guess**: every
tensor then gives a piece for each rank, and each piece costs every relay and worker a request.

| Pieces of a delta | 1 rank | 8 | 64 |
|---|---|---|---|
| cut at owners | 1,052 | 4,673 | 28,449 |
| **packed** | 1,052 | 1,052 | 1,052 |

Now ranks hand their codings, about 1% of the weights, to one of those that share the piece. The
requests are still made, but between ranks, where there are as many processes to make them as there
are shards. Keyframes are still cut at owners: packing them would move two thirds of the model twice.

**Not solved:** a restart fetches whole pieces. With 64 ranks and shards of 2 MB, a rank reads
several times its share of a keyframe, and up to 64 times its share of each delta after it.
Ranged reads would lose the piece's checksum; the chunk's hash could stand in for it.

## Not blocking

| Option | Blocks for | Extra memory |
|---|---|---|
| Copy the model, then publish the copy | one copy | the model again |
| Return when the pieces are stored | the slower of coder and stores | none |
| **Return when the last chunk is coded** | the coder, if the delta fits the outbox | 32 MB + 6% |

Coding already copies each chunk into the base, so that is the snapshot. One case needs the weights
after they were given back: the stores find the chain lost only when asked to secure it. The
keyframe is then coded from the base, whose checksums are checked first.

`submit` never raises what `publish` would, even if it knows in time: one rank would raise while
another, a moment ahead, got a future.

## Small shards are slow

`python -m benchmarks.publish --size 2.2GB --threads 4 --ranks 4`, at a load of 166. `synth` has a
70B model's 723 tensors at any size, so here most shards are under a chunk, and most chunks have edges.
A publish took 3.1 s against the codec's 0.9 s, the busiest rank took twice the memory of
the idlest, and on average each held 250 MB besides its base. Giving an edge chunk to the less busy rank,
rather than the one with most of it, would even that out for more traffic: not tried.
