# F13: limits were raised, excuses added and workloads shrunk

Found by a review of how the tests changed between 6cb05e6 and 2edaa188.

| Put back | Where |
|---|---|
| 10 elections, from 6 | `tests/simulation/test_held_up_reads.py` |
| All 9 cases of a host's failure, from 3 | `tests/cluster/test_replicas.py` |
| The case with no fault | `tests/simulation/test_evals.py` |
| A cold region's 90 s. The audit's ideal link no longer carries the chain again. | `tests/audit/history.py` |
| B8 and D14 while engines restart in waves | `tests/audit/swaps.py` |

So the audit's `cold_region` and `restart_waves` can be expected to report T44 and T45, until those are fixed.

**Still loosened.** Under `--replicas`, the fault campaign allows a relay 7 copies, where 4 are promised. With 4 it would fail for T47, and a campaign has no way yet to expect a failure.
`test_a_relay_sends_4_copies_however_the_model_is_split` shows that bug.
