# FSDP1 published tied weights twice, or raised a bare error

**How it showed.** Under FSDP1 a tied model gained `lm_head.weight`, and had another hash. A sharded state dict
raised `RuntimeError`, and LoRA `KeyError`. Found by a tester of the trainers.

**Cause.** FSDP1 gathers a copy for each name, so no tie showed. A `ShardedTensor` was touched before it was
refused, and LoRA was read from layers that hold only shards.

**Fix.** Ties are taken from the layers' own attributes. The other two raise `BadWeights` at once.

**Test.** Three more cases in `test_torchrun_ranks_give_the_hash_of_the_whole_model`.

**Cost.** A run that has published both names must say `new_layout` once.

**Trying to break it.** Nested wrapping, checkpointing and ties, in both of its modes, all have the plain hash.
