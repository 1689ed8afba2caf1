# Slurm killed a preempted worker before its goodbye (K78)

Its drain and Slurm's `KillWait` were both 30 s, so it stayed missing, with its buffers. Found by a review of the known issues.

**Fix.** Under Slurm a worker asks `scontrol` for `KillWait`, or else takes 30 s. Its drain ends 15 s before that, but gets at least half of it.

**Test.** `test_a_preempted_worker_says_goodbye_before_it_is_killed`, with a stand-in for `scontrol`. It has not run under Slurm.

**Cost.** By default, rollouts get 15 s there and not 30, also where a partition's grace time would have allowed more.
