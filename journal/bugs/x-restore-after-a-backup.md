# `restore` reused numbers after all servers came back from a backup

**How it showed.** In an independent test of the operator's tools, the backup had version 2 and the fleet had served 7. `restore` made version 3, and said that it had succeeded. The relays went on refusing, and 5 to 7 went to other weights.

**Cause.** It asked only the stores.

**Fix.** It asks the relays too. If one has seen a later number than any store, it refuses, since the right disks may still exist. With `--accept-loss` it skips past that number, and a million more for relays that are silent.

**Test.** `test_a_restore_from_a_backup_reuses_no_number_that_a_relay_has_seen`.

**Cost.** A silent relay delays a restore by 3 s. A false one can make it ask for `--accept-loss`, until that relay is stopped. If no relay is in reach, nothing tells of the later numbers.

**Left.** A second independent test restarted the relay, which then told of the old head, and numbers were used again. Its history and its workers' rows still know better, but `restore` doesn't read them. No fix was tried.
