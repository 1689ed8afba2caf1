# A signal could count twice, and cut a drain short

**Found by** CI: `test_a_signal_that_comes_both_directly_and_through_run_counts_once` failed once, with one line too many from its node.

**Cause.** uvloop learns of a signal both from a pipe and from a set that Python's handler fills. One that comes after it has read the pipe for another is in the set now, and in the pipe next time, so its handler runs twice.
Slurm signals every process of a job, and `run` passes its own signal on at nearly the same moment. A node could take that for a second request, and stop without draining (D37). We saw the double count, and did not see it under Slurm.

**Fix.** Nodes use `signal.signal`, and hand each signal to the loop themselves.

**Test.** `test_so_do_two_that_come_at_nearly_the_same_moment` sends 5,000 pairs. Before the fix it failed in 5 runs of 5, each time by the 13th pair. After it, 12 runs of 12 passed.
The tests' node asked for its count through uvloop's handler too, and now uses `signal.signal`. No assertion changed.

**Cost.** None.
