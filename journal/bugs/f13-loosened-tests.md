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

The campaign's 4 copies under `--replicas` came back with [T47](t47-a-model-split-in-several-ways.md).

## A later independent check

| It found | Now |
|---|---|
| A quarter share of a model had become an eighth. | The quarter is an expected failure. |
| The real log beside a wrong data root had two versions, and no longer one. | Both run. |
| T22 had lost its certain case. | `--largest` is a strict expected failure. |
| Many changes of the log could start a compaction of etcd, and not just one. | One must. |
| `the_first_dense_delta_after_a_relay_turns_slow_is_often_late.py` had left CI. | **Still out.** It passed 16 of 16, but once by only 1.3 s. CI has its case on virtual time. |
| The trainers of the campaign, the audit and the drills pass `begins_run=False`. | **Still so.** No fault meets the default's repeats there. |
