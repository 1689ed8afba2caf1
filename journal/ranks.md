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

A profile later showed that the cost was mostly requests, some 2,200 a publish, one for each edge. So
edges now go several to a letter. With `--size 600MB`, at a load of 40 to 110, two runs each, and the
processor time of the busiest rank added to the benchmark:

| One letter from every other rank holds | Processor time | Publish | Peak, over the model's size |
|---|---|---|---|
| one edge each | 1.7, 1.8 s | 3.1, 2.0 s | 1.72, 1.76 |
| 2 MiB together | 1.1, 1.4 s | 2.0, 1.6 s | 2.12, 2.14 |
| **8 MiB together** | 0.9, 0.9 s | 1.5, 1.0 s | 2.12, 2.25 |

That halves the work, for some 70 MB more on each rank. Much of that is garbage that awaits Python's
collector, and it stopped growing by the fourth of 12 publishes. The bytes still cross, so this remains
no quicker than one process (0.9 s). Lending edges as deltas would mend that: not tried. The figures
below are from before this change.

## On separate machines

`python -m benchmarks.machines shard`, at ed9587d, on ten virtual machines (AMD EPYC), with TLS: four
of 2 cores for the trainer, three that each ran a store and an etcd member, a relay and two workers.
1.4 GB, 3% changed, so deltas of 15.8 MB. Nothing was shaped, but traffic went through tunnels that use
the machines' own cores, and such machines can differ in speed by a factor of two. Each trainer machine
made the whole model, gave its two ranks only their rows, and hashed the whole by itself. A publish runs
from the last rank's call to the last one's return.

| Machines x ranks | 1 x 2 | 2 x 2 | 4 x 2 |
|---|---|---|---|
| Five large matrices (seed 2580314132): median of 5; worst | 0.64; 0.76 s | 0.46; 0.50 s | **0.32**; 0.33 s |
| 723 small tensors (`--no-wide`, seed 918273311): median of 4; worst | 1.2; 1.3 s | 2.1; 2.3 s | **1.8**; 2.0 s |
| The first publish after a restart, which fetches the base: large; small | | 4.9; 8.5 s | 3.5; 7.3 s |

Four machines are twice as quick as one, not four times. We didn't break the 0.32 s down; a line through
the ends leaves 0.2 s that doesn't shrink. **With shards smaller than a chunk, more machines are slower
than one**, as their edges now cross a network.

Then two machines were lost. Each had its NIC cut to 1 Mbit/s, so that a publish would last, and some
6 s into one it was cut off and lost power.

| Lost | The other ranks | Of that attempt | Restarted as |
|---|---|---|---|
| ranks 6 and 7 of 8 | all raised `Unavailable`, after 31 to 32 s | the relay had 10.8 MB, and nothing was served | 3 x 2: the next number, a delta, in 4.5 s |
| ranks 0 and 1 of 6 | two `Unavailable`, and two that had finished their part `Uncertain`, after 30 s | 9.9 MB, likewise | 2 x 1: the same, in 6.2 s |

Workers answered from the old version meanwhile. Over all runs, each of the 52 versions had the hash of
the whole model on every rank, and only first versions were keyframes. None of 15,874 answers was wrong,
none was refused once a worker had begun, and 93 whole buffers matched the trainer's.

The system needed no fix. The first run (seed 771203945) ended early by the driver's fault: machines
that were waiting for a later job knocked at an earlier one's port, and were rightly refused. Until then,
one process took 0.56 and 0.66 s, 1 x 2 took 0.64 s, and 2 x 2 took 0.48 s.

## Chunks that lie across shards

A chunk that lies across shards is coded by the rank that has most of it, and the others send it
deltas of their bytes, of which they keep a copy. The first publish after a restart sends those bytes whole. For a Llama 70B they are 0.005% of the weights on 8 ranks, and 1.5% on 64. Where shards
are smaller than a chunk (1 MiB) they are a large part, and ranks are slower than one process would be.
