# Preemption, Slurm, and a worker beside vLLM

A new user killed one host, and `status` said `AT RISK` and exited with 1. While hosts joined, time-to-fleet read 15, 17 and 33 s, against 2 to 4 s otherwise.
With hundreds of preemptible hosts both would always be red.

## Who may be missing

| Choice | Taken | Not taken |
|---|---|---|
| The unit | A share of each region, rounded down. | A count goes out of date as the fleet grows. A share of the whole fleet would hide the loss of a small region. |
| The default | 0. A worker that is cut off and stale looks just like a dead one, and `status` promises to exit with 1 for a stale one. | A tenth would match the critical alerts, but weakens that promise unasked. |
| Who | Silent workers, and those that have been starting for 90 s to 30 minutes, which is vLLM's `start_timeout_s`. | Excusing only the silent leaves the verdict red while each replacement's engine starts. |
| The alerts | The monitor counts excused workers in a state of their own, so no rule changed. | A threshold in PromQL would be a second copy of the rule. |
| `wait` | It ignores the share. It waits for a silent worker only after a change of members, and a preempted host comes back with its old file. | |
| Old names | They count until they are forgotten. | A timeout would also drop a worker that is cut off and running. |

## Time-to-fleet

Relays timed every worker that had connected before the commit, and an engine starts after its worker connects. They now note when each worker first served,
and time it only for later commits. Version 1 still counts everyone, or it would have no figure.

Four workers ran as Slurm jobs, with a share of 0.25 and a version every 5 s. With one killed, `status` exited with 0, and with two, with 1. The monitor's gauge agreed.
Both came back with engines that took 15 s to start. Time-to-fleet stayed between 5.07 and 5.15 s, which is the interval between commits, and the two were counted again once they served.
A version with identical weights showed 0.00% changed. The 1.21% that the user saw came with new small files, which that share no longer counts.

## What real Slurm showed

Slurm 22.05 ran with four nodes on one machine.

- A batch script has `SLURM_PROCID` and `SLURM_NTASKS`, and `salloc` has the latter. So ranks go by `SLURM_STEP_*`. A step's first node needn't be the job's.
- We guessed that only a step has those variables, and were wrong: a job that a task submits inherits them, and took itself for rank 0 of 2. It is now refused
  if the two counts of tasks differ. If they are equal it waits for the other ranks until `join_timeout_s`.
- A requeued job keeps its number and counts its steps from 0 again, so the port depends on the count of requeues too.

## The pod

It is a StatefulSet, so that a preempted pod comes back under its name, and the self-check's verdict has a volume that outlasts the second start.
vLLM is a plain container with a `preStop`. As a native sidecar it would stop last by itself, but its startup probe would hold back the worker's download.
Both containers ran in namespaces against vLLM on a CPU, in 131 s, which is too long to add to CI.

## A count in place of names

Spot hosts come back under new names, so each dead one used up the share until someone ran `forget`. A timeout alone was [rejected](silent-workers.md), because a region that had lost half of its workers would then look healthy.
With `expected_workers` the loss still shows after its rows have gone, so the two settings come only together.

| Choice | Taken | Not taken |
|---|---|---|
| Who drops a row | Each relay, by the row's age, and no sooner than that long after its own start. | A goodbye in the worker's name would outrank the other relay's newer row, if the two relays were cut off from each other. Hiding rows in `status` alone would leave them to grow to 20,000. |
| A replica's first host | Its row stays until another host has succeeded it. | Dropping it would let a relay that is cut off from the others allow a second first host. |
| Who counts | In `status`, those that serve or have started in the last 90 s. In `wait`, only those that serve. | Counting only those that serve would turn the verdict red at each replacement. |
