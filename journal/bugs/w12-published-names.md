# W12: FSDP2 changed the published names, and replicated layers lost tensors

**How it showed.** About 30 architectures were published under other names once they were sharded. With
PEFT's `layer_replication`, the copies lacked their frozen weights. Found by the review of the publisher.

**Cause.** transformers looks a checkpoint's names up by each module's class, and FSDP2 replaces that
class. And any two names for the same memory were taken for a tie, which an engine knows nothing of.

**Fix.** transformers is shown a shallow copy of the model, with its original classes and no wrappers.
Of a transformers model's shared tensors, only the names that it declares as tied are left out.

**Tests.** A GPT-NeoX in `test_torchrun_ranks_give_the_hashes_of_one_process`, and
`test_replicated_layers_each_have_all_their_tensors`.

**Cost.** A run that has published the wrong names must say `new_layout` once. The copy takes one small
object for each module at each publish, which was not measured.

**Trying to break it.** On 226 architectures, names and shapes are as before.
