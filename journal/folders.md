# Which files are the model, and whether a copy is finished

**Problem.** A folder's weights were chosen by a glob. With Mistral's `consolidated.safetensors` beside `model.safetensors`, 42 tensors
went out for 21. The refusal of a distributed checkpoint advised naming one file, which published half of every tensor. And a copy that kept
times and brought the index first passed the check of mtimes, so half of two checkpoints was published.

## The choice of files

It is transformers' order, in `files/checkpoint.py`. One exception stays: `model.safetensors` beside an index of other shards is refused,
since transformers and vLLM would load different ones.

Ranks' shards are refused and not joined. torch's files give each shard's offset, but neither the whole shape nor the number of ranks, so a
folder that lacks the last rank's file would join without a gap into a smaller model. Tensor-parallel files don't even give the dimension.
A wrong guess: that torch's metadata mark only shards. It marks an unsharded save in the same way, and the first rank's offsets are all 0 too.
Only the index of such a save tells them apart, by its `total_size`.

## Copies

The test copies a checkpoint of two shards in each of the 6 orders, with and without its times, and then makes 5 partial copies of the
next over it. That gives 60 mixtures. The counts for the first two rules come from a model of those times.

| Rule | Mixtures that pass | Finished copies that are refused |
|---|---|---|
| Some shards but not all have a later mtime than the index (before) | 30 | Those without times whose index came in the middle |
| The same by ctime | 24 | Those whose index came in the middle |
| No shard is later than the index by either time, and none was here before a copied index was first written (chosen) | 6 | Those whose index did not come last |

The 6 are copies that set no times, skip a shard and then write the index, which is just what a save looks like. The first two rules let a folder
through if every shard is later than the index, to spare downloads. But then the next copy over such a folder is never noticed.

**What it costs.** A finished copy whose index did not come last needs one step. Hugging Face's client always brings the small index first, so its own
record of each file's commit is read instead. For the rest, `--copied` has given way to `--hash`, which is proof and reads the weights once more, and to
`touch`, which unlike a flag in a script doesn't turn the check off for the next copy.

## What an independent try found

About 70 folders were made with `save_pretrained`, Hugging Face's client, accelerate, torch's checkpoints, `rsync`, `tar`, `cp` and `git lfs`, and compared with what transformers loads.

- "Skips a shard and then writes the index" is no rarity. It is what an interrupted `cp -r` or `tar` does, since they go in the directory's order. But it does
  leave a trace: a save writes the shards in order too. With that required, all 60 mixtures are refused. One that brought only the last shards and the index still passes.
  The price is that a save by several writers at once needs the step too, and that `touch` must now cover the shards.
- Two other ideas were not built. A file's birth time shows only the first copy over a folder, and none by `tar`. A limit on the gap between shards would depend on the copy's speed.
- Links that were half pointed at an older checkpoint passed, since only their targets' times were read.
- While a checkpoint with another number of shards arrived, the older one was published in its place.
- `rsync` brings `config.json` and `model.fp16.safetensors` before `model.safetensors`, and the variant was taken for the model. So were `reward_model.safetensors` and a stray file in a diffusers pipeline.
- Shards in a subfolder, which transformers loads, were refused as outside the folder.

Left as they are: sibling folders named `ep1` and `ep2`, or `rank8` and `rank16`, are refused as ranks' shards. An index that leaves out a whole shard is believed, with a warning, as transformers believes it.

## A folder that was published before

**Problem.** A review pointed out that the mixture which passes the check of order happens in plain use: a job copies each checkpoint over `latest/`, and another publishes that folder.

| Option | Result |
|---|---|
| Require `--hash` for a folder that was published before | It refuses a trainer that saves into one folder at each step. Not built. |
| Refuse if some shards have an earlier version's chunk hashes | It refuses every model with frozen layers, and reads the weights once more. Not built. |
| Keep each file's inode and times in a file on the publishing host | A job in a new container has no such file. Not built. |
| Keep them in the folder | The folder may be read-only, and a copy may replace or delete the record. Not built. |
| Put the ctime of the folder's last file into the version's labels, and refuse if some files are newer and some are not (chosen) | All 18 partial copies of the test are refused, in any order and with or without times. A save of frozen layers writes their shard again, and passes. It costs 28 bytes for a folder, and no read. |

**It can't replace the check of order,** as we had hoped. If checkpoint 2 was never published and half of checkpoint 3 is copied over it, every file is newer than checkpoint 1's. Only the order shows that mixture.

**What can't be told.** Let a folder hold a checkpoint that the label doesn't know, and let a copy bring only the last shards and the index. A trainer that paused after saving its first shards
makes the same writes at the same times, and nothing else has seen the folder. So to refuse the one is to refuse the other.

**What is refused though it is sound.** A copy that leaves unchanged shards untouched makes the same writes as one that was interrupted, so it needs `--hash` or `touch`. `rsync -a` is not such a copy, since it sets
their times. We considered excusing shards that had not changed in the step before. But a layer may begin to change at any step, and a wrong version is worse than a refusal that one command lifts.

## Rings of any size

**Problem.** The label kept four folders. In a ring of five, each folder had dropped out by its next turn, and a copy of only the last shards and the index was published.

**The observation.** A folder's own time is not needed. Its old files came before every later checkpoint, and its new files after them. So the time of any folder that has dropped out since falls between its files too.

| Option | Result |
|---|---|
| Note every folder | The label grows by 29 bytes at each step of a trainer that saves into new folders. Not built. |
| A Bloom filter of the folders | It fills up and then matches every folder, or it is rotated and then limits the ring again. Not built. |
| Refuse any folder whose files lie on both sides of the last published time | It refuses two saves that overlap, which is ordinary. Not built. |
| Refuse only if a whole checkpoint came between two files | It misses a ring whose folders are all copied at once. Not built. |
| Hold an unknown folder to the time of the last one that dropped out | It covers each folder at its turn. But a half copy that is left lying passes once 17 later folders have been published. |
| The same, and keep earlier such times at doubling distances (chosen) | Rings of 16, 17, 18, 33 and 300 folders refuse every mixture and no save, with up to 16 saves at once. The label had 799 to 847 bytes. |

The recent folders went from 4 to 16. That number now bounds only how many sound saves may overlap.

With made-up times and 22 different histories for each size, a half copy that was left lying stayed refused while this many further folders were published:

| Folders in the ring | 5 | 17 | 40 | 100 | 300 |
|---|---|---|---|---|---|
| Fewest | 21 | 34 | 51 | 81 | 421 |
| Most | 143 | 143 | 144 | 270 | 484 |

**A sibling.** A ring may rename its oldest folder before it copies over it, and a recent folder was known only by its path. It is now also known by the inode and ctime of its first shard. Every mixture that passes the check of order still has that shard.

**What no bounded label can tell.** Take N folders, in each of which the first shard came a while before the rest. Each is a mixture if a checkpoint was published from it in that pause, and otherwise a sound save that paused.
The files look the same either way, so telling all 2^N histories apart takes N bits. A bounded label must therefore err on some old folders.
This one passes a half copy that has lain for long. It refuses a sound folder that was written at the same time as one that has dropped out, until `touch` or `--hash` is given.

## A change of mode

An independent test ran `chmod`, or made a backup of hard links, between a publish and the next half copy. That moves the old shards' ctimes, so they all looked new, and the mixture was published.
The label now also has a digest of the first shard's inode and mtime, and one of all the files'. A folder whose first shard is the same while the rest are not is refused. Any other mixture breaks the order of the files.
The first digest includes the folder's inode, so a frozen shard that is linked into a new folder still passes.

## The two checks for copies, as built

| Check | What it refuses |
|---|---|
| A new checkpoint replaces every shard and the index. | `publish` refuses a folder in which only some of them are new since it was last published, from whatever host. A trainer that saves into one folder at each step passes, even with frozen layers. |
| A save writes the shards in order, and then the index. | `publish` and `diff` refuse a folder whose files came in another order, or in which a shard of another checkpoint is newer than the index. |

For the first check, a version's label `folders` notes when the files of the last 16 sharded folders came, and keeps up to 16 such times of earlier ones.
Any other folder is refused if one of those earlier times falls between two of its files, so a ring of any number of folders is covered.
A sound folder is refused for that only if it was written at the same time as a checkpoint that was published over 16 folders ago.
The label takes about 1 KB at most. Rollbacks, and versions that are published from memory, carry it on.
