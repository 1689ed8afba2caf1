# The callback's ranks disagreed about whether a version was published

**How it showed.** A rank that lost sight of rank 0 just as that committed got `Uncertain`. It alone then raised from `train`, or alone published the last
step again, while the others went on into a collective or closed. A tester's lead, which two ranks under `torchrun` confirmed.

**Cause.** Each rank went by its own outcome, and looked at it at whichever step it happened to be ready.

**Fix.** The ranks agree on the step at which they look, and all take rank 0's outcome, since only it commits.

**Test.** In `test_torchrun_ranks_give_the_hashes_of_one_process`, the second rank is now uncertain of every version.

**Cost.** One small broadcast for each version, and one small all-reduce at a step that isn't published while a version is on its way. Not measured.

**Trying to break it.** A tester read it and found nothing, and did not run it.
