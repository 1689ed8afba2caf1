# A Slurm job that a task submitted took itself for a rank (J35)

If it had as many tasks, it waited for the others in vain. Found in a run under Slurm 22.05.

**Cause.** It inherits the variables of that task's step.

**Fix.** The nearest `slurmstepd` among its ancestors has its true step in its title, as in `slurmstepd: [3.batch]`. Under that of a batch script, a process is alone. Where `/proc` hides the daemon, as in a container, the variables decide as before.

**Test.** `test_a_job_of_the_same_size_that_a_task_submits_is_one_process`, under a stand-in with that title. It has not run under Slurm.

**Cost.** None.
