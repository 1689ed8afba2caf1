# A change of unit took a backup for the store's data

**How it showed.** In an independent test of the operator's tools, a copy of the machine's data lay beside it. The store moved the copy into place, and the later versions were out of reach.

**Cause.** [The fix of L31](l31-instance-of-the-unit.md) took the first folder that it found.

**Fix.** It takes the one whose mark is latest, and refuses if they are of different logs.

**Test.** `test_a_change_of_unit_takes_no_backup_for_the_data`. **Cost.** None.
