# Raising `lease_s` made connected workers refuse

**How it showed.** `lease_s` was raised eightfold everywhere but at the trainer, and workers refused one rollout in seven as "cut off". Found by a tester of the
operator's tools.

**Cause.** Workers judged a read by the lesser of their lease and the publisher's, but they and the relays paced their reads by their own.

**Fix.** Both are paced by the lesser too.

**Test.** `test_reads_are_paced_by_the_lease_that_they_are_judged_by`.

**Cost.** None. The link carries the reads that the shorter lease needs.

**Trying to break it.** A second tester reran the script that showed it, and found nothing more.
