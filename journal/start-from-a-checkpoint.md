# A worker starts from a checkpoint on its host

## The problem

RL begins from a model that the rollout hosts already have. Yet each region waited for version 1 to cross its link: 95 GB, or 76 s at 10 Gbit/s.
[Matching by hashes](start-from-what-you-have.md) already served restarts and `resume`, so the questions were how the bytes get into the buffer, and how the few that differ arrive.

## Getting the bytes in

| Option | Verdict |
|---|---|
| Load the checkpoint at the start, in its own layout, and treat it as an old buffer | Not built. It could be read before anything is published. But a tied head, an adapter or an FP32 tensor shifts all that follows, so nearly every real start would then move the model on one thread, and hash it again. |
| Copy each tensor to its place in the version's layout | Chosen. Each byte is copied once and hashed once, and a host of a replica reads only its part. Version 1 sends its layout ahead, so the reading overlaps the trainer's upload. |
| Map the files, and apply deltas straight from there | Not built. It saves a copy, but a file that shrinks kills the process. |

A worker asks three places in turn, each only for the spans that are still unmatched: its newer buffer, its older one, and the checkpoint. A buffer is a safetensors file,
so the same function reads the last two. That also mends the restart after a `restore`, which used to fetch the whole model.

Which tensor goes where is a guess, since the hashes decide. So the guess may be bold: the same name, the name without its first word, or the only tensor of that dtype and shape.

## Getting the rest

Nearly every real checkpoint lacks something, if only because the trainer writes its `config.json` anew. Small files are in the keyframe's last piece, which crosses last.
So without more, the region would have waited for the whole keyframe after all.

| Option | Verdict |
|---|---|
| Repair those chunks one by one | Not built. It would load the link beside the keyframe, and an adapter or an embedding has thousands of chunks. |
| Let the worker stall, as for any missing piece | A stall has the relay fetch the whole series, in order. |
| The worker names the pieces at once, and says that it needs no others | Chosen. The relay requests those first, so nothing crosses twice. Of an old keyframe it requests only those. |

In the simulation, six workers whose checkpoint differed in the last 3 of 40 pieces served once 14 had been sent. Those include the pieces that had been requested before the commit.
A cold region ten versions on fetched those 3 pieces and the deltas, and no more. It first took 11.6 to 15.1 s, of which the link needed 4, since it sat out a stall before the deltas crossed.
A worker with a checkpoint and no serving peer now asks for those at once too. The figures from real processes are in [joins.md](joins.md#with---from).

## What it costs

- A worker with `--from` takes no piece of version 1 before its commit, since only the manifest says what it lacks. With a useless checkpoint it loses that overlap, and the time to read the files.
- Version 2 still crosses behind the keyframe. The relays need that for their compactions, and for hosts with no checkpoint.
- A checkpoint from after the first step of an unpublished run differs in every chunk, and is of no use.

## What an independent try found

No wrong byte was served in about 30 starts from checkpoints of 138 MB: shards, the Hub's cache, FP32, FP8, another model, one that was too old, and files that were changed, cut or deleted as the worker started.
Nor was one in 8 restarts with either buffer whole, deleted, cut short or rotten, or in 30 rounds of deletions and kills under a publisher and readers.

- One missing or short shard made the worker drop the whole checkpoint, so a replica's host with only its own shards fetched everything. It now uses the shards that it can read.
- The manual said that `pin()` always waits for a repair. If the whole folder has gone, it raises `Stale` until that is back. Waiting would delay every refusal on a host with no worker, so the manual was corrected.
- A BF16 checkpoint for an FP8 version gives no warning, since its embeddings match. The manual now says so.
- Shards without their index are still not used, and the worker says why.
