# Ordinary folders were refused (T41, K97, K98)

`ep1`, `sft-ep1-step40.safetensors` and `step_5_of_10.safetensors` were taken for shards. Found by independent tests of folders and of the trainers' connectors.

**Cause.** `ep` was always taken for expert parallelism, and any `N_of_M` for a shard's number.

**Fix.** `ep` counts only in a model with experts. A folder's name doesn't count if the shapes show a whole model. A count of steps, epochs or iterations numbers no shard. Sibling folders such as `rank8` and `rank16` are a sweep, since a host's ranks leave no gaps.

**Limit (K97).** A copy whose files came out of a save's order needs `--hash` or `touch`. Take a folder with the shards A and B. In one run, `tar -xm` brings the index, B and A, and is finished. In another it brings an older A, index and B, and a second `tar` is killed once it has replaced A. Each file is a new inode in both, born and written in the same order, and if the first run's source stalls before A, at the same times. So taking the first takes the mixture. `cp -r` into a new folder leaves what the first run does. Gaps in time would only be a guess, and a wrong one trades a refusal that one command lifts for a wrong answer.

That holds for every order that ends in a shard: move that shard to the front, copy an older checkpoint so, and kill a second copy after one file. We made both folders with `tar -xm` on ext4. They had the same bytes, and the same order of births, ctimes and mtimes. Their inode numbers differed, but show nothing: the finished copy's were out of order too, as freed numbers are used again.

**Test.** The last tests of `tests/storage/test_checkpoint.py`.

**Cost.** None.
