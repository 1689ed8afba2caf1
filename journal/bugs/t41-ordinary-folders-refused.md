# Ordinary folders were refused (T41, K97, K98)

`ep1`, `sft-ep1-step40.safetensors` and `step_5_of_10.safetensors` were taken for shards. Found by independent tests of folders and of the trainers' connectors.

**Cause.** `ep` was always taken for expert parallelism, and any `N_of_M` for a shard's number.

**Fix.** `ep` counts only in a model with experts. A folder's name doesn't count if the shapes show a whole model. A count of steps, epochs or iterations numbers no shard.

**Still open (K97).** A copy whose files came out of a save's order is refused. A finished `tar` and one that stopped half way over an older copy differ only in the gaps between times, and a wrong guess publishes a mixture. No fix was built.

**Test.** The last tests of `tests/storage/test_checkpoint.py`.

**Cost.** None.
