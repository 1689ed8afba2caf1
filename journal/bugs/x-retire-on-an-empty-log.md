# `rotate retire` dropped the versions' key if the log was missing too

**Found by** an independent test of [the fix for stores without their disks](s25-retiring-keys.md). It showed once with that fix, and once without.

**How it shows.** Under `run`, all servers start with their data root unmounted. `retire` succeeds. Once the volumes are back, no node trusts the head or the kept versions.

**Cause.** etcd's data is in the same root, so the log is empty, and `retire` finds no chain to check.

**Fix.** No check can be enough: if the relays and workers have lost their memory too, the cluster looks just like a new one, whose keys must be free to rotate. So there are two parts.

- `retire` refuses, short of `--force`, while a relay or a worker has seen a version that the log lacks.
- It no longer destroys anything that reading takes. The trainer's retired public keys stay in `authority/`, from where [they can be trusted again](../../docs/security.md#rotating). Stores never deleted a manifest for its signature.

**The same mistake elsewhere,** found by reading.

- Each `retire` replaced the endorsements of kept versions by those that it found. A second one beside an empty log, or with `--force` beside stores without disks, erased them for good. They are now only added to.
- `retire` left the old generation's key in `worker/shared.key`, so workers honoured it until the next rotation. The file is rewritten, and a worker that gets only `trust/` drops that key too.
- `--force` doesn't skip the check for recent versions with an old signature. It does skip those for missing ones, which can now be undone.

**Tests.** `test_no_key_is_retired_while_the_log_is_missing_too`, `test_a_key_that_was_retired_too_soon_can_be_trusted_again`, `test_no_later_retire_drops_an_endorsement` and `test_the_workers_shared_key_is_retired_too`.

**Cost.** `retire` asks the fleet once more. `trainer.pub` keeps 193 bytes for each manifest that was ever endorsed.

A review of this fix found [four gaps in it](x-gaps-in-trusting-a-key-again.md).
