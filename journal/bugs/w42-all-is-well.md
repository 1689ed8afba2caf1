# W42: `wait` and `status` said that all was well while no worker served

**How it showed.** After a typo in the engine's kind, the documented restart in turn took down every worker, and `wait` passed after each. Found by an independent test of the operator's tools. Earlier tries had seen OK while the only vLLM was down (J14), and a worker that stayed excused as it kept crashing.

**Cause.** A restart said the same goodbye as a retirement. `wait` looked only at workers that served. And a worker's time to start began anew with each process.

**Fix.** - SIGUSR1's goodbye says `restarting`, and `run` says so for its worker before each start, since one that fails early never reaches a relay. The row stays, and no share excuses it.
- `wait` waits for each worker that is starting, stale, draining or restarting in its first 15 s, and for 10 s after a goodbye. It doesn't follow later ones, since a large fleet always has some.
- That no worker serves is a risk at once. A relay adds up a worker's starts.
- A worker of one version passes `/readyz` and `/health` only for a probe that names that version.
- `init --update` checks the engine's kind.

**Tests.** `test_a_worker_that_does_not_come_back_is_reported_however_it_was_stopped`, `tests/monitor/test_awaited.py`, `test_a_fleet_in_which_no_worker_serves_is_at_risk_at_once` and `test_a_worker_that_keeps_crashing_as_it_starts_does_not_stay_new`.

**Cost.** `wait` takes as long as an engine's start, and needs `--lost-workers` to pass a broken worker. `status` exits with 1 while a restarted worker is away.

**Not covered.**

- K34: a worker that is cut off from its relays and from the operator sends just what a dead one does, which is nothing. So no rule can excuse the one and report the other. The default excuses neither.
- K33: only relays know of unlisted workers, so a silent one is forgotten if all of them lose their disks.
- K7: times are kept by the relay that a worker asked, for the last 64 versions. No fix was tried.
- K37: relays don't save goodbyes. A saved one has no time, so it could hide a worker that had come back and died since. The false alarm was kept, as the lesser harm.
