# `rotate retire` drops the versions' key if the log is missing too (open)

**Found by** an independent test of [the fix for stores without their disks](s25-retiring-keys.md). It showed once with that fix, and once without.

**How it shows.** Under `run`, all servers start with their data root unmounted. `retire` succeeds. Once the volumes are back, no node trusts the head or the kept versions.

**Cause.** etcd's data is in the same root, so the log is empty, and `retire` finds no chain to check.

**Test.** `test_no_key_is_retired_while_the_log_is_missing_too` is expected to fail.

**Left to try.** Refuse while a relay or a worker has seen a later version than the log's head, as `status` already tells. No fix was tried.
