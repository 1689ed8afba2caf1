# A publish rewound other threads' random numbers

**Found by** an independent test of [the twin](x-logits-changed-unseen.md).

**How it showed.** A second thread drew 26 numbers twice during a trial, and 2 during a plain model's first publish.

**Cause.** We saved and restored the process's generators.

**Fix.** The publisher's calls of torch draw from a generator of their own (`draws.py`). The twin has generators of its own in place of Python's and numpy's. Nothing is restored, but around a single kernel that takes no generator.

**Test.** `test_a_trial_rewinds_no_other_thread_s_random_numbers`.

**Cost.** A blank model is built under a dispatch mode.
