# F1: a new worker that was cut off said "nothing is published"

**How it showed.** `test_a_worker_cannot_pose_as_a_relay` timed out whenever it was the first test on its cluster. The worker had lost its
relay before it built a version, and its reason never named the cut or the certificate. Found by the review of flaky tests.

**Cause.** `Admission.check` reported "no version yet" and "damaged" before it looked at the lease. Both were then told from an old read.

**Fix.** A cut is reported first, since it is also why a build or a repair can't finish. The forgery test is unchanged.

**Test.** `test_a_worker_that_is_cut_off_before_its_first_version_says_so`.

**Cost.** None. The same requests are refused, with another reason.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.
