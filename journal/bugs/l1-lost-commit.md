# L1: `publish` returned although etcd had lost its commit

**How it showed.** etcd went back over a commit that no store had read yet. `publish` returned, and the next trainer
published other weights under the same number. Found by the review of durability.

**Cause.** After the commit, `publish` had two stores read the log, and never looked at what they had read. A store also
answered when it had failed to write its mark.

**Fix.** `POST /confirm` names the commit (`store/witness.py`). A store answers only once the log that it has read includes that
very commit, and its mark is on disk. Otherwise `publish` raises `Uncertain`. Two relatives:

- A commit that is refused may have landed at an earlier try. The log's word that it didn't now counts only if two stores
  accept that log, and it has not been restored since.
- The simulation, once it demanded two saved marks, found that a mark ignored a commit which only made up a lost revision.
  `LogState.is_after` now goes on to compare the versions.

**Tests.** `test_publish_does_not_return_a_version_whose_commit_was_lost`, `test_a_store_that_cannot_save_a_commit_does_not_confirm_it`
and `test_a_mark_takes_in_a_commit_that_makes_up_a_lost_revision`.

**Cost.** A new route, which stores of e7a5425 lack, so a new trainer raises `Uncertain` beside two of them. A store that can't
write its mark no longer counts. A publish that a restore overtakes raises `Uncertain`, and only the next raises `Fenced`.

**Trying to break it.** With two stores or the bucket killed just before a commit, `publish` raised `Uncertain`, and no worker
activated that version.
