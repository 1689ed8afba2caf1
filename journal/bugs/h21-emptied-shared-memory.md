# H21: a worker whose shared memory was emptied refused every pin

Found by a tester.

**How it showed.** Once a cleaner had deleted its folder's files, a worker said `serving`, and its rollouts stayed exact. But `attach` was refused until it was restarted.

**Cause.** The readers' socket and the buffers' files were made once. Linux can't give a deleted file a name again.

**Fix.** Twice a second a worker looks for its folder, its socket and the active buffer's files. It makes the first two again, and checks the folder's owner as at its start.
A buffer without its files counts as damaged, so the worker says `stale` and copies the version into the other buffer, which it first replaces if that has lost files too.
Unlike rot, this revokes no pin on the active buffer. An engine that maps the buffer drains and loads again, or it would keep the next version from being built.

**Tests.** `tests/cluster/test_deleted_buffers.py`. The first test takes the place of the one that was expected to fail: it waits for the repair, but publishes nothing to bring it about.

**Cost.** New rollouts are refused during the repair, also on a worker that nobody attaches to. That takes as long as making a buffer and filling it, and up to `drain_s` more if the standby one is pinned.
If memory has room for only two buffers, a paused reader that still maps the deleted one holds the repair up, and the worker's reason says so.

**Trying to break that.** Under load, a tester's 167 random deletions and 21 kills left the weights of all 605 pins, and all 520 rollouts, exact. The tester found three bugs, which are fixed.

1. *A pin's `files` were silently empty or short* after a deletion, since they came from a listing of the folder. Now the grant names them, and `files` raises `PinRevoked` if one has gone.
   An engine's files came from the same listing, so with `model_dir` set, that folder's `config.json` could stand in under the version's tag. The tester saw this by reading, and a test then showed it for transformers.
   Now `Load` names the files too, and `read_files` raises. Transformers reads the folder itself, so its engine looks again once the model is built.
   The tests are `test_a_pin_gives_all_of_its_files_or_raises` and `test_nothing_stands_in_for_a_file_that_is_deleted_from_the_buffer`.
   The cost: `files` raises after a revocation where it gave `{}`.
2. *A pin on the head was revoked* `pin_limit_s` after the repair, whose swap started the timer. This was new with the fix. Now only a swap to a newer version starts it.
   The test is `test_only_a_newer_version_starts_the_limit_on_a_pin`.
   The cost: such a pin is on the standby buffer, so the next version, or a second repair, waits `drain_s` for it and then revokes it.
3. *A version was skipped* if its files were deleted before the engine had checked it, and pins were refused until the next publish. The check could also log a traceback.
   Now a verdict on a buffer that has lost files is discarded, as after rot, and the version is checked again after the repair.
   The test is `test_a_version_whose_files_are_deleted_during_its_check_is_not_skipped`.

**Trying to break those fixes.** With empty, nested and large files, all 2,262 sound pins of another tester had exact files, 949 of them under random deletions. But a new reader refused the last release's worker, which breaks D44.
It now lists that worker's folder (`test_a_reader_takes_the_files_of_a_worker_that_does_not_name_them`).

## The refusal was needless

The audit's run 34 caught the cost above as a breach of D14: 3.8 s of refusals, for a repair of 0.04 s. Its record shows the cause. A rollout on version 2, in the standby buffer, began 2.3 s before
the worker noticed the deletion and ended 3.7 s after, and the repair followed at once.

| Option | Verdict |
|---|---|
| Revoke the standby buffer's pins at once | It breaks D16, which gives them `drain_s`. |
| Repair into a third buffer | There may be no room, and at 140 GB the copy itself would still be many seconds of refusals. |
| Go on serving | Chosen. Deletion changes no byte, and the scrubber still reads the mapping. |

So only rot makes a worker refuse, or a repair that has failed. A host of a replica still tells the first that it holds the version. Only a reader needs the files' names: the worker looks
for them before each grant, and holds the grant back until the repair. A reader that finds the folder but no socket waits a second for it, which also delays its `Stale` by that much while a worker starts.
So does one that finds no folder, which used to be refused for up to half a second (K102, J52: `test_a_reader_waits_for_a_deleted_folder_to_be_made_again`). A stopped worker's `Stale` now takes that second too.
The test is `test_nobody_is_refused_while_the_repair_waits_for_a_pin`.
