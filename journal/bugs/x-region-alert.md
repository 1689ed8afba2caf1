# No critical alert fired when a region of joined workers was cut off

**How it showed.** Both relays died, every worker refused, and only warnings were pending. Found by a tester of the operator's tools.

**Cause.** `RegionStale` counts workers, and only relays know of those that have joined.

**Fix.** `RegionCutOff` counts relays, which are always listed.

**Test.** Its case in `tests/deploy/alerts_test.yml`.

**Cost.** A region of listed workers now raises both alerts.

**Trying to break it.** A second tester reran the script that showed it, and found nothing more.
