# L11: `wait` said that a machine could be spared when it didn't know

**How it showed.** From 300 ms away, with a member of etcd frozen, it said "settled". It did so too beside a store whose every piece had rotted. Found by the
review of weakened promises, and by the audit.

**Cause and fix**, four times over:

- The stores' reports came too late, and "unknown" passed. It no longer does, and a report has the 1.2 s more that the store waits for etcd.
- The scrub kept its slow pace after finding damage. Now a store is *rotting* from the first damaged file, also after a restart, until a pass at full
  speed has found no more and a repair has ended. `wait` waits for that.
- Only rank 0's `cluster.toml` was checked. Each rank now gives its own tag, and the version's record shows if they differ.
- Workers that were silent or starting were skipped. One that is not known to have the file is now waited for, unless `--lost-workers` allows for it.

**Tests.** `tests/monitor/test_settling.py`, `test_a_store_that_has_found_rot_says_so_until_it_is_whole`, `tests/storage/test_rot.py` and
`test_a_version_s_record_shows_a_rank_that_goes_by_other_members`.

**Cost.** After an edit, a dead worker holds up `wait` until the operator allows for it. One damaged file makes a store read its whole disk at full speed, up to
twice. `status` takes 1.2 s longer beside a frozen store. Ranks must be of one release.

**Trying to break it.** `wait` settled after every replacement and restore, also from 300 ms away.

**A silent worker was forgotten with its relay.** Found by a tester of the operator's tools. A worker that no file lists was known only to the relay that it was asking. If it was frozen while both relays
were replaced, `wait` settled, and it woke knowing only the old addresses. Each relay now copies the others' registries every 2 s, and reports a copy once nobody has heard from that worker for 5 s
(`test_a_silent_worker_is_remembered_while_the_relays_restart_in_turn`). That costs a report between the relays every 2 s, and nothing on the link while workers are heard. Relays that all stop together still forget.

**That fix let a lying relay blind `status`.** Found by a reader of the documents. Invented rows made the honest relay's own report too long to be read, for 15 minutes, and a region with no report counted as healthy.
Copies now drop their free texts and take at most 2 MB of a report, the earliest first, and a region whose relays are up but give no report is at risk (`test_another_relay_s_lies_leave_the_report_readable_…`,
`test_a_region_whose_relays_are_up_but_give_no_report_is_a_risk`). The cost is that the invented workers are listed as silent until they are forgotten, and may crowd out later copies: a relay can't tell them from true ones,
which it also knows only on the other's word. Stopping the region's relays together clears them.

**An attempt at that (S10).** Workers subscribe to every relay, so a relay copied only those that had once subscribed to itself. It then repeated no invented worker. But a restarted relay has never seen a frozen one,
so `test_a_silent_worker_is_remembered_while_the_relays_restart_in_turn` failed. A false alarm is better than a `wait` that settles wrongly, so it was left out.

**Trying to break it again.** With 20,000 invented workers, the honest relay's report stayed readable, and a worker that really was silent stayed listed.
