# Letting go deleted the version of an unfinished rollback (L22)

And after a failed rollback to an old keep, `prune` freed nothing, so the rollback never had room. Found by an independent test of the stores.

**Cause.** The pin was only a keyframe's number. It was taken for a floor of the recent versions even if it was older than them all, and protected no keep.

**Fix.** A keep that is let go under a rollback moves to the log's `spared`, and goes with the pin. `LogState.lasting` has both kinds, and all that deletes, repairs or finds versions asks it.
A pin holds back recent versions only if it is among them. Refusing `--let-go` would have been simpler, but would have raised in an eval that did nothing wrong.

**Tests.** `tests/simulation/test_what_must_stay.py`: `test_a_rollback_s_version_outlasts_letting_go_a_prune_every_store_and_the_log`, and two in `tests/protocol/test_log.py`.

**Cost.** Two fields of the log's fifth format.

**Trying to break it.** An independent reading found three places that still asked only for the keeps: the deletion of compacted keyframes, `rotate retire`, and what a store reports to `wait`. They ask `lasting` now.
