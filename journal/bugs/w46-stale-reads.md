# W46: `run` only warns of an etcd that gives stale reads (refuted in simulation)

**How it showed.** A review of the documents noted it (K20, J78). No wrong answer was seen.

**Cause.** In etcd's issue 20418, a member can give an old state for a linearizable read after a pause.

**Fix.** None was needed. Each change of the log is a compare-and-swap. A commit counts only once a majority of the members have applied it and two stores have saved it, and each head that a store signs is checked against a second store or a majority of etcd.

**Tests.** `test_one_member_s_stale_reads_break_no_promise` has one member after another answer from a state up to 5 s old, during the simulation's storms of faults. At 2edaa188, 30 seeds with over 11,000 stale reads broke no promise. etcd's own fault was not reproduced, and no release but 3.4.23 has been run.

**Cost.** None. The warning stays, since a stale read can still cost a retry.
