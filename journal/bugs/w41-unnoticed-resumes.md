# A resume went unnoticed, so workers served the abandoned run (W41, K11)

After a resume with `step=torch.tensor(2)`, a worker served the abandoned version 4. Found by an independent test of the trainers' connectors, and a review of the design.

**Cause.** The step was stored as `tensor(2)`, which reads as none. With no step, or with the head's manifest lost, nothing counted as abandoned.

**Fix.** A step is any whole number, or is refused. A trainer's first call without a step begins a run if its weights are an older version's. So does any call that has the weights which `resume` has just been given. A head without a manifest counts as abandoned, unless the log shows an earlier step. The first try left out that last part, and repeated every keyframe that replaces a lost chain, so the holder's record now has the step. The search for an older version at first went past the oldest kept one, and with a store down took its silence for a resume.

A publisher's first call with a torch module now begins a run whatever its step. It is spared only if the module is known to go on from the head: this process published it as that, or `resume` was given the head's weights. That costs such a trainer 3 more versions and about `lease_s` at its start.

An independent test killed a trainer without steps among its repeats. Its next try had the head's hash, which ended the search for an older version. The search now goes on past those.

**Still open.** With arrays or a state dict, a checkpoint that was never published, with no step or a later one, looks like the next version if `resume` is not called. It was first tried to begin a run whenever `resume` is given other weights than the head's. But then a trainer that resumes and goes on past the head takes 4 versions, where the tests of checkpoints, the fault campaign and the audit all hold it to the next number.

**Test.** `tests/cluster/test_resumes.py`.

**Cost.** A first call without a step reads the recent manifests, not measured. The holder's record has one more optional field.
