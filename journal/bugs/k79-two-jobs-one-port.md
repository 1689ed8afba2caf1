# Two Slurm jobs on a node got the same port (K79)

One pair in 9,000 did, without `torch.distributed`. The second job's rank 0 failed, and its other ranks asked the first job's. Found by a review of the known issues.

**Cause.** There are more jobs than ports, so no formula can part them all.

**Fix.** Rank 0 takes the first free one of 8 ports. The others ask each in turn and name their job, step and requeue, which rank 0 checks.

**Test.** `test_jobs_whose_ports_coincide_each_find_their_own_ranks`. It has not run under Slurm.

**Cost.** A rank's greeting has one more field. While it waits for rank 0, a rank asks up to 8 ports of that node.
