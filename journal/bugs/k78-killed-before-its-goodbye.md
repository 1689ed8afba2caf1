# Slurm killed a preempted worker before its goodbye (K78, open)

Its drain and Slurm's `KillWait` are both 30 s, so it stays missing, with its buffers. Found by a review of the known issues.

**An attempt, undone.** Under Slurm a worker asked `scontrol` for `KillWait`, and ended its drain 15 s before that. An independent test of it found that this also cut drains which no kill follows.
After SIGUSR1, with `stop_timeout_s = 120`, a pin of 25 s was revoked. A grace time went unused too. Cut rollouts are worse than a missing goodbye.

**Test.** `test_a_preempted_worker_says_goodbye_before_it_is_killed` is expected to fail. It has a stand-in for `scontrol`, and has not run under Slurm.

**Left to try.** Say goodbye as the drain begins.
