# `status` said OK while stores' disks refused every write

**How it showed.** With two such stores every `publish` failed, and `status` said that no promise was at risk. Found by a tester of the operator's tools.

**Cause.** A store called itself up if it could read the log. Failed writes were in no report.

**Fix.** While the last write of its mark or of a piece has failed, its status is `unready`, with the reason. So `status`, `wait` and the alerts count it as
out. It still answers `/readyz`, since readers give up on a store that doesn't, and it may hold the last copy.

At first only the next piece ended that state, and a tester's mended stores stayed out while the trainer was stopped. Each repair now tries a small write first.

**Tests.** `test_a_store_whose_disk_takes_no_write_is_out` and `test_a_store_is_back_once_its_disk_is_mended_though_it_has_nothing_to_write`.

**Cost.** After a passing fault, a store is shown as out for up to 5 s more.

**Trying to break it.** A tester found that a store stayed unready after its disk was mended. It now probes the disk.
