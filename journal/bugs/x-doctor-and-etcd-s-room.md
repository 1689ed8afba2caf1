# `doctor` passed a disk on which `publish` had no room

**How it showed.** In an independent test of the operator's tools, `doctor store` found 946 MB, and `publish` raised `NoSpace`.

**Cause.** It ignored the 1 GB that a store leaves to a member of etcd beside it.

**Fix.** It takes that off.

**Test.** `test_the_doctor_counts_that_room`.

**Cost.** None.
