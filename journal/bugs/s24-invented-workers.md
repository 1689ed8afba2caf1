# S24: invented workers keep a region's engines from a version (partly fixed)

**Found by** an independent test of the guards.

**How it showed.** A caller with a relay's certificate reported four workers whose names sort first. They made up the first wave of restarts, and both real workers waited for them.

**Cause.** A relay took a report from either role that may ask for the head, and no report is signed.

**Fix.** A report counts only if it comes with a worker's certificate.

**Test.** `test_only_a_worker_s_certificate_can_report_a_worker`.

**Cost.** None.

**Still open.** A worker in the wrong hands can invent others, and so can a relay in the rows that its sibling copies. The real ones then wait for `load_timeout_s` (`test_invented_workers_keep_no_engine_from_its_restart`, expected to fail).
Two fixes were judged on paper. A wave by the hash of a worker's own name asks nobody, but puts both workers of a small region in one wave half of the time. Leaving out copied rows does the same to two workers that ask different relays.

An attempt, in 1b157338's `benchmarks/alternatives/hostile_nodes.patch`, counts each host that workers connect from once, which stops a worker's inventions but not a relay's. Its test passed on real relays. It was not merged, since the audit's waves were not run with it. It also changes the waves of honest fleets, since each host with several workers gets a first half of its own, and all behind one NAT count as one host. So it was left out of the later patch.
