# A restarted trainer with arrays got rollouts of the run that it abandoned (K11)

That happened if it gave a later step, or none and its checkpoint was no recent version. Found by a review of the known issues.

**Cause.** A call with arrays or a state dict was taken to go on from the head unless something showed otherwise. But a process that has just started has loaded some checkpoint, and neither its values nor its step show which.

**Fix.** A process's first call on a cluster begins a run, as one with a module did already. It is spared if `resume` was given the head's weights, or if it says `begins_run=False`. The recording trainers of the fault campaigns and the audit say that, since their histories have one version for each call.

## What no fix can tell

- A process publishes steps 1 to 3, and then other weights with no step or a later one. It may have trained on, or loaded a checkpoint that was never published. The calls are the same, and beginning a run at each would make four versions of every step.
- A request that comes before a trainer's first publish is the same as one of the old run's own clients, which must be answered. Its tag is true, and names the old run.

**Test.** `test_a_new_process_with_arrays_begins_a_run`.

**Cost.** Such a trainer, verl too, takes up to 3 more versions and about `lease_s` at its start, by the spacing of commits. Not measured. A script that runs once for each step should say `begins_run=False`.
