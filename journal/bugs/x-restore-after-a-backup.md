# `restore` reused numbers after all servers came back from a backup

**How it showed.** In an independent test of the operator's tools, the backup had version 2 and the fleet had served 7. `restore` made version 3, and said that it had succeeded. The relays went on refusing, and 5 to 7 went to other weights.

**Cause.** It asked only the stores.

**Fix.** It asks the relays too. If one has seen a later number than any store, it refuses, since the right disks may still exist. With `--accept-loss` it skips past that number, and a million more for relays that are silent.

**Test.** `test_a_restore_from_a_backup_reuses_no_number_that_a_relay_has_seen`.

## Restarted and silent relays

A second independent test restarted the relay, which then told of the old head, and numbers were used again. `restore` now also reads each relay's history and its workers' rows.
A first draft of that compared bare numbers, and was wrong in three ways.

| The draft | Now |
|---|---|
| It compared with the highest number on any store's disk. A backup with half an upload of version 3 hid that 3 had been published. | It compares with the version that it would restore, and with its hash where a worker gives one. |
| A relay's history outlasts a log that was given up, and would have made `restore` refuse. So would a worker that has been forgotten. | Each account has its log's origin. Those of another log, and workers that have left, only make it skip their numbers. |
| It asked after the stores, so a trainer that was still publishing looked like a loss. | It asks first. |

A worker that has restarted serves nothing, so it reports the head that its disk remembers (`test_nor_one_that_a_worker_saw_before_its_restart`). If no relay of a region answers, it skips a million numbers, since that region may know more.

**Tests.** `test_nor_one_that_a_relay_saw_before_its_restart`, `test_nor_one_of_which_the_backup_has_a_part`, `test_nor_one_that_only_a_silent_region_has_seen` and `tests/publisher/test_used_numbers.py`.

**Cost.** A silent relay delays a restore by 10 s, and one that has just started by 3. Numbers jump whenever a whole region is out of reach. A false relay or worker can make it ask for `--accept-loss`, until that node is stopped.

## What no fix can tell

If the relays are back from the same backup, and no worker that served a later version reaches them, every node in reach is just as it was when the backup was made. A `restore` then does what it would have done at that time.
Skipping numbers in every restore would only move the case: a second restore from the same backup would skip to the same ones. Workers that saw the later versions refuse such a log until it passes them.
