# W8: a tensor-parallel model was published as half of itself

**How it showed.** Two ranks published a model that transformers 5.15 had cut for tensor parallelism.
`publish` returned, and 15 of 21 tensors were one rank's shard. Found by the review of the publisher.

**Cause.** Such a shard is a plain tensor. Ranks with equal names and shapes were taken for replicas,
and took turns at coding them. Nothing compared their bits, so any model cut by hand was mixed too.

**Fix.** At each publish, every rank hashes all that it shares with another rank, and rank 0 refuses
the call if two hashes differ. A sample would have caught shards, but not replicas that have drifted.
A module's buffers of under two dimensions do differ between true replicas, so the first rank's are
published, as DDP has it. A transformers model that says it is tensor-parallel, but has no DTensor, is
refused even on one rank.

**Tests.** `test_replicas_that_differ_in_one_element_are_refused`,
`test_running_statistics_are_all_the_first_ranks` and
`test_tensor_parallel_shards_that_are_plain_tensors_are_refused`.

**Cost.** With replicas, as in DDP and HSDP, each rank reads and hashes all its shared tensors once
more, where it used to read only its turn's. That was not measured. The ranks have one more exchange,
so all must run the same release. Replicas that drift by a bit are now refused.

**Trying to break it.** DDP with LoRA has the hash of one process, and a DDP module with BatchNorm publishes. Its plain
`state_dict()` is refused, since the replicas differ.
