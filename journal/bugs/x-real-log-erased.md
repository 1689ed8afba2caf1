# `run` gave up the real log for one that was begun by mistake

**How it showed.** In an independent test of the operator's tools, all servers were once started with a wrong `--data-root`, and then put right in turn. Each deleted its copy of the real log.

**Cause.** A disk that has no seat among the majority was deleted, whichever log it had.

**A first fix** set another log aside. The member still joined the majority, as it must after a restore that it missed. So the new log won, and the operator had to run `restore`.
We had written that no version is lost then. That was wrong if a trainer had published on the new log until it was further than the real one. By its numbers it then passed for the real one's future, so each store took it, and its own versions for garbage.

**Fix.** Three places now tell the two logs apart.

- A member whose disk has a commit joins another log only once `restore` has raised that log's epoch, or the operator says so. While it waits it shows its disk, so when the last server is put right they start the real log as after a power cut.
- Every node refuses a log that has another [origin](x-another-cluster-s-bucket.md).
- `restore` refuses while the stores have the versions of two logs. It would have kept those with the higher numbers.

We also weighed having `run` remember its last root in the home. That misses a disk that is not mounted, and a unit has no home to write in.

**Tests.** `test_the_real_log_outlasts_one_that_went_further_on_a_wrong_data_root` and `test_a_member_that_waits_beside_a_new_log_joins_it_once_that_is_restored`.

**Cost.** A machine that was off while the log was begun anew has no vote until `restore` has run. A node that saw a first commit which the log then lost must be emptied, if the log has made another since.
What was published on the wrong root stays in that folder.
A relay or worker that knew only that log must be emptied.

**Trying to break it.** At first, origins were compared only within an epoch. An independent test lost every version by that in two ways: with a real log that had once been restored, and with a `restore` on the wrong root.
They are now compared across epochs, and before the checks whose advice is `restore` (`test_a_log_that_was_begun_anew_is_refused_even_once_restored`).

**A log of one version** was at first exempt, as it looks like a first commit that was lost unconfirmed. So a `restore` of the wrong log had the real stores delete it. The exemption is gone.
The tests are `test_a_log_of_one_version_outlasts_the_restore_of_another` and, with the way back on real processes, `test_one_version_outlasts_a_restore_on_a_wrong_data_root`.

## A wrong log whose first commit is a restore

If the wrong log's first version was uploaded and never committed, `restore` made its own commit the origin. A later epoch whose origin was above a node's head passed for that node's future, so stores with one version deleted it.
After `--accept-loss`, which can skip a million numbers, stores with any number of versions did, as an independent test of that fix showed. A store whose `seen` was damaged followed any log at all.

Each time, the cause was that numbers were taken as evidence of descent. Making the upload the origin would have mended only the first case.

**Fix.** A store goes on from a restored log only if that has its origin, or names a commit that its own mark names (`check_store_may_follow`). Both have a random nonce, so no other log has either.
It keeps the origin in a second file, which outlasts a damaged `seen`, and `restore` takes the origin from there too. Relays and workers keep the looser rule, since their data can be fetched again.

**Tests.** `tests/store/test_other_logs.py`, and on real processes `test_one_version_outlasts_a_restore_on_a_wrong_data_root[False]`.

**Cost.** A store must be emptied if it comes back after a restore, the log has none of its commits left, and either its mark is from 0.2.0 or every other store had lost both files. The second file costs one synced write in a store's life, and one small read with each save of the mark.
A store that has lost both files can't be told from an empty one with leftovers, and still follows the log that the others have.
