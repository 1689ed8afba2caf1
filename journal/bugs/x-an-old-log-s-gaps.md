# After an upgrade, versions were taken for numbers that a restore had skipped

**How it showed.** In an independent test of the upgrade, a cluster had been restored twice under 0.2.0, and the first restore had skipped a number. After the upgrade, `export` and `rollback` refused a version between the two, though `keep` held it.

**Cause.** 0.2.0 stored the sum of the numbers that its restores had skipped, as a bound for retention. Today's code read that as one gap just before the last restore, and refused a number in it without a look at the manifests.

**Fix.** The manifests decide. A gap only counts versions, where one that is too wide keeps more of them, and bars the search by etcd's history, which may name a version that was given up.

**Test.** `test_only_the_manifests_say_which_numbers_are_versions`.

**Cost.** To refuse a skipped number takes a read of the manifests after it. A version in such a false gap can't be found if a later manifest is lost too.
