# A resume went unnoticed, so workers served the abandoned run (W41, K11)

After a resume with `step=torch.tensor(2)`, a worker served the abandoned version 4. Found by an independent test of the trainers' connectors, and a review of the design.

**Cause.** The step was stored as `tensor(2)`, which reads as none. With no step, or with the head's manifest lost, nothing counted as abandoned.

**Fix.** A step is any whole number, or is refused. A trainer's first call without a step begins a run if its weights are an older version's. So does any call that has the weights which `resume` has just been given. A head without a manifest counts as abandoned, unless the log shows an earlier step. The first try left out that last part, and repeated every keyframe that replaces a lost chain, so the holder's record now has the step. The search for an older version at first went past the oldest kept one, and with a store down took its silence for a resume.

A publisher's first call with a torch module now begins a run whatever its step. It is spared only if the module is known to go on from the head: this process published it as that, or `resume` was given the head's weights. That costs such a trainer 3 more versions and about `lease_s` at its start.

An independent test killed a trainer without steps among its repeats. Its next try had the head's hash, which ended the search for an older version. The search now goes on past those.

Arrays and state dicts have [their own page](w41-a-new-process.md).

**Test.** `tests/cluster/test_resumes.py`.

**Cost.** A first call without a step reads the recent manifests, not measured. The holder's record has one more optional field.
