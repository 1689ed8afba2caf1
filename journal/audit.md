# The audit

[The promises](../docs/guarantees.md) are checked from outside by [`make audit`](../tests/audit/README.md). Every run is
listed here, the failing ones too. "Unsure" is not a pass.

## Runs

In runs 1 to 7 the package was that of e7a5425, and only the audit changed. They had eight cores, and some overlapped, which stalled
runs 1 and 2. Counts are of faults, publishes, rollouts and pins.

| Run | Commit | Seed | Scenarios | Counts | Broken | Unsure |
|---|---|---|---|---|---|---|
| 1 | 50a2030 | 289481 | the first 24 | 187, 433, 28,530, 4,497 | B4, B8, B13 | |
| 2 | 0606714 | 107273 | 11 new ones | 95, 228, 14,079, 2,480 | B7, B8, B17, D2, D7, D11 | `ranks` never opened, by a mistake of the rig's |
| 3 | 22c5e28 | 621782 | `ranks`, `dark_region`, the three hostile ones | 21, 89, 6,960, 1,327 | B8, D14, D15, D36, D38 | D4 |
| 4 | 1f579e4 | 402277 | `failed_reads`, `hard_restores`, `full_disks`, `hung_disks` | 42, 84, 4,854, 812 | B2, B7, B8, B16, B17, D2, D4, D7, D11 | |
| 5 | c6b7cde | 609077 | `replaced_trainer`, with 1,000 small tensors | 0, 53, 2,085, 487 | B12, B17 | |
| 6 | 32214f2 | 936681 | all 16 new ones, `trainers`, `lost_machine` | 162, 350, 20,092, 3,660 | B2, B7, B8, B13, B16, B17, D2, D7, D11, D14, D15, D36, D38 | D4 |
| 7 | 32214f2 | 74734 | `replaced_trainer` | 0, 53, 2,060, 475 | none | |
| 8 | 4378546 | 529480 | all but `dense_row`, `woken_relay` and `frozen_relay` | 303, 736, 41,332, 6,956 | B2, B8, B13, B17 | |
| 9 | 4378546, with etcd's guard in the rig | 529480 | `empty_disks` | 14, 8, 506, 84 | none | |
| 10 | c58c655 | 702770 | all 40 | 310, 766, 44,652, 7,551 | B8, B13, B17, D14 | D38; B8 in `dense_row`; B8 and B13 in `frozen_relay` |
| 11 | c58c655 | 702770 | `dense_row`, `frozen_relay`, on quieter cores | 4, 22, 2,296, 391 | B8, B13 | |
| 12 | c58c655, with the new check of B13 | 702770 | `dark_region` | 5, 11, 886, 146 | none | |
| 13 | c58c655 | 536697 | `partial_partitions`, `stutters`, `crash_loops`, and first drafts of `slow_store` and `slow_relay` | 143, 118, 7,745, 1,265 | B13 | |
| 14 | c58c655 | 848627 | `slow_store`, `lagging_relay`, `ailing_leader` | 10, 45, 5,116, 853 | B8, B13, B16, D4, D14 | |
| 15 | c58c655, with the new check of B13 | 619564 | `lagging_relay`, `slow_relay`, `dark_region` | 11, 40, 4,176, 706 | B8, B13 | |
| 16 | a8a75be | 318207 | 12 that fail stores, etcd and the bucket | 135, 237, 10,772, 1,790 | D14 in `ailing_leader` ([H19](bugs/x-slow-etcd-leader.md)) | |
| 17 | 795b234 | 774031 | 12 of the link, relays and workers | 65, 207, 17,724, 2,712 | none | |
| 18 | 6573f3b | 944276 | all 47 | 455, 925, 54,845, 9,217 | B13, B17 | |
| 19 | 6573f3b, with first drafts of the new checks | 560735 | the 8 of `uses.py` | 20, 99, 4,571, 679 | D19, D35, D38, D47, all by [the drafts' own mistakes](#runs-18-to-20) | |
| 20 | e924ca8 | 350031 | the same 8, and `empty_disks` | 34, 108, 5,111, 788 | none | |

Runs 1 and 6 together exercise 52 of the 69 promises, and each of those checks has caught its lie. Those that are not listed held.
Run 5's B17 is real, and now has `small_tensors` to itself. Its B12 came of that: the checker takes a failed attempt to be of B17's size.

## What broke, in runs 1 and 6

| Scenario | Promises | What happened |
|---|---|---|
| `restarts` | B4 | A bit that flipped in the standby buffer before the commit was served. |
| `dense_row`, `woken_relay`, `split_relays` | B8; B13 in the last two | Versions took up to 48 s. Parted relays took everything over the link twice, and a woken one 21 times a version's size. `frozen_relay` missed both too, on a starved machine. |
| `empty_disks` | B7, D2; B13 and B17 in its wake | A machine that came back empty voted and vouched, and two numbers were used again. |
| `failed_reads` | B2; B8, B17 and D7 in its wake | Reads that failed for 15 s deleted the last copy. |
| `hard_restores` | D11 | One full store failed a restore. An empty store counted as a witness, and published versions were dropped. |
| `trainer_outage` | B8, B17, D7 | After 45 s without stores, a restarted trainer sent a keyframe. |
| `hung_disks` | B8, B16 | A store's hung disk held up a restarted trainer, and a worker's its swaps. One relay's made its whole region late and stale. |
| `dark_region` | B8, D15, D36 | After a power cut, relays kept files of no bytes, and no worker of the region started again. |
| `hostile_nodes` | B8, D14, D38; D4 unsure | One message froze both relays of a region, and another every store. |
| `hostile_gateway` | B8, D14, D36 | Nested bodies froze a worker. Thirty-two unfinished chunked bodies kept out every other request. |
| `small_tensors` | B17 | A thousand tensors of 4 kB made deltas of up to twice the size of XOR in planes. |

## What broke in run 8, after the fixes

It had eight cores of a busy machine, and ran four scenarios at a time, in five batches. It exercised 52 promises, and 32 of its 37 scenarios broke none.
The checks were unchanged. The lie for D26 went uncaught in one batch, and that for D38 in run 9. Other batches caught both.

| Scenario | Promises | What happened |
|---|---|---|
| `empty_disks` | B2 | The rig started an empty member of etcd without [the guard](bugs/l2-empty-disk.md) that `deploy/` now has. The log went backwards, the stores said so, and `export` was refused. No number was used again. The rig now uses the guard, and run 9 held. |
| `chaos` | B13 | New. All that one relay sent was lost for 12 s. Afterwards the link carried 1.9 MB for a version of 0.33 MB, though its sibling had the two versions between. That fault alone did it again in two of four tries. Probably its requests waited in TCP, but we didn't trace them. |
| `dark_region` | B13 | The check's fault, [since mended](#b13-after-a-power-cut). The power cut destroyed the region's copies, so 21.2 MB of keyframe and chain crossed again, once, in 22.5 MB. The promise allows that, but the check allows only 3 s of the link for each fault. |
| `split_relays` | B8, B13 | Known as T1. Versions crossed twice, and one took 36 s. |
| `small_tensors` | B17 | Known. Deltas of up to 2.4 times XOR in planes. |

## What broke in runs 10 to 15

In all of them the package was that of c58c655, and only the audit changed. Run 10 had eight cores and ran four scenarios at a time, beside runs 12 to 14 and other tests,
which stalled it at times. It exercised 52 promises, and caught all 52 lies. No run lost a version, or gave wrong bits, a wrong tag or a step back.

| Scenario | Promises | What happened |
|---|---|---|
| `slow_store` | B8, B16 | New. One store sent at a tenth of the link's rate. Relays stayed with it, and a delta of 13 s took 66 s. A restarted trainer's `publish` took 250 s. The draft in run 13 had smaller deltas and a slower NIC, and held. |
| `ailing_leader` | D4, D14 | New. etcd's leader sent at 200 kbit/s, and stayed the leader. Every worker refused, and `publish` raised. An idle member sends 500 kbit/s, probably the metrics that the stores' tethers fetch. A leader that lost a follower, stuttered or had its disk hang cost nothing. |
| `lagging_relay` | B8, B13 | New. One relay's NIC had a fifth of the link's rate. Deltas of 13 and 20 s took up to 40 and 55 s. |
| `slow_relay` | B13 | Known from T14: a slow relay's share crossed twice. |
| `split_relays` | B8, B13 | Known as T1. 2.1 copies, and 38 s. |
| `dense_row` | B8; D38 unsure | Known as T3. Unsure in run 10, and 53.5 s in run 11. `status` failed only on the starved cores. |
| `frozen_relay` | B8, B13 | Known as T13. Unsure in run 10, and 35.4 s and 1.31 copies in run 11. |
| `small_tensors` | B17 | Known. |
| `dark_region` | B13 | The old check, in run 10. The new one held in runs 12 and 15. |
| `stores` | D14 | Two stores were killed 1.3 s after the third had started, though after `wait` had returned. The third could not vouch alone, and workers refused until a second was back. The promises' "Words" allow that refusal, but the check counts on a store from its start. We left the check as it is. |

### B13 after a power cut

The promise lets bytes that a fault destroyed cross again, and the check took those to be 3 s of the link at most. Now the rig measures what a power cut
takes from a relay. The check adds 1.1 times what the region has no intact copy of, in the one interval in which it comes back, and only if all its workers were down too.
In run 12 that was 21.5 MB. That record fails again if 8 MB more cross, if one worker is said to have run on, or if one relay is said to have kept its files.
Records from before this change have no such measurement, and are judged as they were.

## Runs 18 to 20

In all three the package was that of 6573f3b. Run 18 had six cores and ran four scenarios at a time, beside the other two runs and other tests. Nodes waited for a core for up to 78 s
of a scenario, but no breach was put down to that. It exercised 52 promises and caught all 52 lies. Run 20 exercised nine more, and caught their lies.
No run lost a version, or gave wrong bits, a wrong tag or a step back.

| Scenario | Promises | What happened in run 18 |
|---|---|---|
| `stutters` | B13 | New. A relay ran for 50 ms in every 2 s, too often to be taken for frozen, and a delta cost 1.58 times its size. That fault alone did it again to 5 deltas of 10. Without it they cost 1.06. |
| `slow_relay` | B13 | Known as T14. 1.55 and 1.37 times. |
| `small_tensors` | B17 | Known. A delta was 2.2 times XOR in planes. |
| `empty_disks` | | It doesn't count: the copy of the tree that was run lacked etcd's guard, so the empty member never started. Run 20 had the guard, and held. |

Run 19 showed four mistakes in the new scenarios and checks, and none in the package. No older check was changed.

- D19 took a worker's restart, much later, for a lack of the version. It now looks only as far as the worker's next fault.
- D35's engine said that a version wouldn't load, and then loaded it when the worker, 4 behind, tried it anyway. Now that load fails.
- D47 looked for the wrong one of the two clusters' names in a refusal.
- D38 rightly reported an unlisted worker, which the scenario had killed without a record. It now gets SIGTERM.

**B2 can be broken in a way that no scenario has.** The copies are counted before the wait between commits, and not again. With one store full, and a second lost
during that wait, `publish` returned 3 s later with the version whole on one machine. It did so in three tries of three, and once with a store that was only slow. If the store was lost before the call, that raised `NoSpace`.

These tests cover what the audit can't see, and were run at e924ca8. All passed.

| Promise | Tests | Count |
|---|---|---|
| D27 | `tests/publisher/` | 69 |
| D30 | `tests/engines/test_callback.py`, `tests/verl/` | 24, 1 |
| D34 | Of `make test-engines`, only the comparison with a fresh server after each swap, for vLLM's `TestTied`, SGLang and transformers | 5 |
| D40 | `tests/security/test_forgery.py` | 16 |
| D42 | `test_one_honest_relay_is_enough_to_keep_the_30_seconds` | 7 |
| D43, for etcd | `test_two_are_replaced_at_new_addresses_with_no_restart_and_no_refusal` | 1 |
| D44 | `tests/codec/test_golden.py`, `test_an_upgrade_stops_only_one_worker_at_a_time` | 8 |
| D49 | `tests/deploy/test_prometheus.py` | 3 |
| D50 | `test_readme.py`, `test_systemd.py`, `test_kubernetes.py`, `test_dist.py` | 17 |

B19 was **not checked**: `make bench-fleet` needs more than six cores.

The tests of the known issues were run too. T1, T6, T8, T10, T11, T13, T14, T16, T18, T21, T22, S6, B17, H8, H15 and W9 still show. H19 didn't this time, in its script or in `ailing_leader`,
though nothing has fixed it. L7's test was not run. The longer checker gives run 18's records the same verdicts.

## Run 21: the link, at e3f4ea9

Seed 684503, 16 scenarios that bear on the link, and `steady` twice: 86 faults, 275 publishes and 22,868 rollouts, on six cores of a busy machine.

| Promise | Cases | Verdict |
|---|---|---|
| B8 | 1,156 | 2 unsure in `dense_row`, at 31 s on starved cores. The same seed held on quiet ones. |
| B12; D15; D46 | 208; 14; 228 | Held |
| B13 | 208 | **Broken in 2**, at 1.66 and 1.21 copies: `slow_relay` with a NIC that crawls both ways (T14) |
| D14 | 23,843 | 62 unsure on starved cores. 60 were in `steady`, which held on quiet ones. `partial_partitions` was not run again. |

An earlier start at 6f44068 was given up, as its cores were overloaded. Its four scenarios broke nothing, but left 515 cases of D14 and one of D38 unsure.

## Runs 22 to 29, at 8a99d39

The package was that of 8a99d39 throughout, and no check or limit was changed. They had ten cores of a busy machine. Run 22 ran six scenarios at a time,
beside runs 23 to 28. It exercised 61 promises and caught their 61 lies. **No run lost a version, or gave wrong bits, a wrong tag or a step back, and nothing was unsure.**
The other runs are of the nine scenarios of `tangles.py`, which are new.

| Run | Seed | Scenarios | Counts | Broken |
|---|---|---|---|---|
| 22 | 384628 | the 55 before `tangles.py` | 478, 1,017, 58,388, 9,768 | B13, B17 |
| 23 | 4958 | `overtaken_delta`, `drain_before_dense` | 0, 13, 777, 128 | B8 |
| 24 | 508 | `upheavals`, `bucket_upheavals` | 49, 70, 3,620, 672 | none |
| 25 | 7148 | `diverging_run`, `rot_beside_empty_relays`, and a first draft of `blackouts` | 37, 44, 2,178, 393 | B13, D20 |
| 26 | 29406 | `swept_disks`, `swept_memory` | 5, 24, 1,667, 278 | D4, D5, D9, D14, D21 |
| 27 | 26880 | `blackouts` | 33, 16, 727, 132 | none |
| 28 | 27162 | `upheavals`, `bucket_upheavals` | 58, 70, 3,634, 674 | none |
| 29 | 8479 | the other seven, at dcf61ba | 42, 79, 4,630, 819 | B8, B13, D4, D5, D9, D14, D20, D21 |

| Scenario | Promises | What happened |
|---|---|---|
| `slow_relay` | B13 | Known as T14. 1.59 and 1.31 copies beside a NIC that crawls both ways. |
| `small_tensors` | B17 | Known. Up to 2.3 times XOR in planes. |
| `overtaken_delta` | B8 | New, with no fault. A keyframe's commit released the delta before it, which was still on the link. That needed 15 s, and nothing newer was served for 87. |
| `drain_before_dense` | B8 | New, with no fault. After a drain a worker skipped a usual delta that it held, and waited for the dense one after it: 47 s. |
| `swept_disks` | D9; D4 and D21 in its wake | New. A store whose files were deleted while it ran went on counting them, and stayed full until a restart. |
| | D5 | New. With that store full and another down, `NoSpace` came after 90 s. A replacement with too little room does the same. |
| `rot_beside_empty_relays` | D20, B13 | New. A rotten chunk was repaired with 0.8 MB over the link, though peers had it. |
| `swept_memory` | D14 | New. A worker whose folder in shared memory was emptied said that it was serving, and refused every pin. |
| `blackouts` | B13, in run 25 | The draft's mistake. It published before the region had got back the keyframe that the power cut had destroyed, so that one crossing fell outside the interval which allows for it. It now waits, as `dark_region` does. |

In runs 24 and 28 the lie for D26 went uncaught, as every call there says `new_layout`.

For what the audit can't see, these tests were run:

| Promises | Tests | Result |
|---|---|---|
| B4, D19, D27, D39, D40, D42, D43, D44, D49, D50 | Those that [the list](../docs/guarantees.md) names, without the callback's. Of `make test-deploy`, those of the operations, Prometheus, the README, the units, the manifests and the wheel. | 176 passed, and 1 failed |
| D30, D34 | `test_callback.py`, `tests/verl/`, and the comparison with a fresh server for vLLM's `TestTied`, SGLang and transformers | 31 passed |

The failure was `test_a_lost_log_is_restored_and_then_a_bad_policy_rolled_back`, and it was not run again. Its trainer goes on with a version every 2 s, and keeps the last 8.
On busy cores the test needed over 20 s to reach its `rollback`, and by then its version had rightly been released. That is a race in the test.

Of 34 scripts that first showed bugs of L, W and H at e7a5425, 32 now pass. Two of H1 and H2 failed by themselves, and prove nothing. B19 was **not checked**.

The list still covers the brief. The documents also say these things, which have no row: that a version with a bucket survives the bucket's loss; that stores take no
version with an older key than the head's; that `restore --accept-loss` reuses no number; the bounds on a worker's cache and on the publisher's one copy;
and what `log`, `explain`, `doctor` and the page report.

## What it doesn't reach

- `replaced_trainer` has not yet hit the race in which a worker mixes a failed attempt with its retry, in four runs of 24 rounds. A clean run proves no fix of that.
- `undone_commit` needs a window of a few seconds, and missed it in run 1.
- `rollbacks` fills the disks, but no rollback has yet been refused there. Nothing forges a mark in the bucket, and no node here lies about pieces: `make faults` has those that do.
- B19, D30, D34, D40, D42, D44, D49, D50, D52, D54, D55 and R5 to R7 have no check here, and D19, D27 and D43 only one of a part. [The list](../docs/guarantees.md) names the test of each.
- The first version crosses on a quick link, and no link is slower than 500 kbit/s. So T21 and T22 don't show here.

## Run 30, at eb9a2639

All 64 scenarios, with seed 731905, 14 at a time on 22 cores: 590 faults, 1,169 publishes, 64,862 rollouts and 10,950 pins. Only `restore` and a store's inventory have changed since.
It exercised 61 promises and caught their 61 lies. 55 held, and nothing was unsure. **It lost no version, and gave no wrong bits, wrong tag or step back.** `drain_before_dense` and `swept_disks` now hold.

| Scenario | Promises | What happened |
|---|---|---|
| `overtaken_delta` | B8 | Known as T27. 94 s. |
| | B12 | 558 bytes crossed in an interval of under a second that had no version, where the check allows 428. It looks like one control message. We left the check as it is. |
| `slow_relay` | B13 | Known as T14. 1.33 and 1.23 copies. |
| `rot_beside_empty_relays` | B13, D20 | Known as T29. |
| `small_tensors` | B17 | Known. |
| `swept_memory` | D14 | Known as H21. |

## Run 31, at 0fea309

All 64 scenarios, with seed 270107, 9 at a time on 14 cores: 575 faults, 1,156 publishes, 65,198 rollouts and 11,060 pins. It caught the lies of all 61 promises that it exercised, and 51 held.

| Scenario | Promises | What happened |
|---|---|---|
| `masters` | B1, B4, B5, D8, D27 | The rig's mistake. A step turned a zero into a NaN, and the rig expected a cast from FP32 to keep its bits, which [no promise says](../docs/publishing.md). With that one NaN as `0x7fc0`, the hashes are those that were published. The rig now gives such a tensor in BF16, and the same seed holds. A second reader made the casts again, and agreed. |
| `overtaken_delta` | B8 | Known as T27. 90 s. |
| `slow_relay` | B13 | Known as T14. 1.62 and 1.46 copies. |
| `rot_beside_empty_relays` | B13, D20 | Known as T29. |
| `small_tensors` | B17 | Known. |
| `swept_memory` | D14 | H21, which has been fixed since. |

A tester noted two promises that the list lacks. A worker uses the lesser of its own lease and the publisher's, and a call that is interrupted commits whole or not at all.
Both were broken, and have tests now ([the lease](bugs/x-first-version-s-lease.md), [interrupts](bugs/x-interrupted-at-the-start.md)).

## Run 32, at 60be672

All 64 scenarios, with seed 518204, 12 at a time on 18 cores: 579 faults, 1,157 publishes, 64,864 rollouts and 10,990 pins. It caught all 61 lies, 57 promises held, and nothing was unsure.
**It lost no version, and gave no wrong bits, wrong tag or step back.** `swept_memory` now holds. Four small fixes came after it: of `restore`, of `close`, of a reader at an older worker, and of SGLang's cuts.

| Scenario | Promises | What happened |
|---|---|---|
| `frozen_relay` | B8 | Known as T13. 31.3 s, where an ideal link needs 27.4. |
| `overtaken_delta` | B8 | Known as T27. 87 s. |
| `slow_relay` | B13 | Known as T14. 1.22 to 1.58 copies. |
| `rot_beside_empty_relays` | B13, D20 | Known as T29. |
| `small_tensors` | B17 | Known. |

## The gateway's scenarios, after replies became the engine's own

All had seed 38, on a machine with a load average of 40 to 100.

| Commit | Scenarios | Counts | Broken | Unsure |
|---|---|---|---|---|
| Before dce8c6f | `long_rollouts` | Its records were not kept. | B12: "t=0.0 us versions [], of 0 bytes, cost the link 522", where 211 were allowed | Not known |
| dce8c6f | `long_rollouts` | 1, 11, 670, 108 | none | |
| Just before f2faa50, with the new check of B12 | `gateway`, `hostile_gateway`, `long_rollouts`, `failing_engines`, `bucket_upheavals` | 37, 102, 5,440, 1,038 | none | |

The last run caught 35 of 36 lies, and missed that of D26. As it is not a whole run, that doesn't count against it.

**The first verdict was the checker's mistake.** The second run was made to get records, and its pass proves nothing. They show that the rig samples the link as the
scenario begins, and again before its first call, 18 ms later. Control traffic was allowed as a rate alone, 10,000 bytes a second for two relays, so 211 bytes
mean a window of 21 ms. One message that happens to fall in it breaks B12. With 522 bytes added to that window, the second run's record gave the same verdict, with 179 allowed.
Which message it was can't be told without the first records.

A window now allows at least one packet, 1,500 bytes, for each relay. That changes nothing for one of over 0.3 s. The doctored record passes, and with 3,100 bytes it fails.
Joining the short window to the next was tried first, and was too lax: it let 60,000 bytes through.

## The stores' scenarios, after holds and kept versions

Seed 577816, once, three at a time beside other load: the 20 scenarios on stores, disks, rollbacks, restores and buckets at 3426c9f, and `rotation` at 0e05989. Nothing was broken or unsure.
42 promises were exercised, by 272 faults, 400 publishes, 18,103 rollouts and 3,043 pins. 41 of 42 lies were caught: D26's needs `layouts`, which was not run. The check of D8 still
excused a keyframe, short disks and a restore. With those excuses removed, the same records held.

## Run 33, with the pump, replicas and restarts

All 69 scenarios ran once with seed 767197, 6 to 10 at a time on 8 cores. The package was that of 7ef3dc3 at first, then of 1a293c0, and last of 9c15d81, so this is no verdict on one commit.
There were 619 faults, 1,262 publishes, 69,010 rollouts and 11,697 pins. Of the 70 promises that it checks, 67 held, and nothing was unsure. With D33's check mended, the same records give 68, and all 70 lies are caught.
**It lost no version, and gave no wrong bits, wrong tag or step back.**

| Scenario | Promises | What happened |
|---|---|---|
| `rot_beside_empty_relays` | B13, D20 | Known as T29. One version cost 2.41 copies. |
| `long_rollouts` | D33 | "Gave 80 wrong tokens of versions [3, 6]". It was the checker's mistake. |

`segments` joins requests in a row on one version, and the stand-in begins anew at each prompt. The checker took a segment for one request. Here the first 34 tokens were version 3's for the prompt,
and the next 42 were version 3's for the prompt with those 34. The check now follows that. It still fails if token 0, 33, 34 or 75 has one bit flipped, or if those 42 are the next version's.

`overtaken_delta` and `small_tensors` now hold. So did `frozen_relay` and `slow_relay`, but one seed doesn't show that T13 and T14 are fixed.

Four scenarios were written for this run, from the documents, and held at their first try:

- `old_buffers` spoils buffers in nine ways. A worker with sound ones that missed up to five deltas received 0.6 to 2.5 MB, where a keyframe has 18.5.
- `checkpoints`: a trainer received 0.2, 1.3 and 2.7 MB with a checkpoint that was 0, 2 and 5 versions old, and 19.5 to 20.8 MB with a useless one or none.
- `two_replicas` has parts by expert, partitions, a keyframe, a rollback, and stores and relays that fail.
- `paced_link`: relays set no pace under 40 Mbit/s, and no other scenario fills a faster link. It doesn't check that a pace was set.

`paced_link` was starved for 98 s, and for 61 s in a second run that was made to find out why, and also held. A dense delta of 29 MB has about 325 pieces, and costs a store or a relay about 2 CPU seconds.
That is not new: on four cores, its `publish` took 5.0 to 5.4 s, and 5.3 to 6.6 s at fef97b2. Ten scenarios at once filled the 8 cores, and stalled `full_disks` for 62 s.

A relay that had been frozen for 12 s wrongly warned that its socket buffers were too small for a link of 8 Mbit/s.

## Run 34, at 60a8ef1

All 69 scenarios ran on one commit, with seed 215938, 20 at once on 32 idle cores, in 10 minutes. They had 625 faults, 1,263 publishes, 67,389 rollouts and 11,531 pins.
**It lost no version, and gave no wrong bits, wrong tag or step back.** Of 70 promises 67 held, and none was unsure.

| Scenario | Promises | What happened |
|---|---|---|
| `rot_beside_empty_relays` | B13, D20 | Known as T29. One version cost 1.94 copies. |
| `slow_relay` | B13 | One version cost 1.22 copies, where 1.19 were allowed. That fits T14. |
| `swept_memory` | D14 | A worker whose buffers had been deleted said for 3.8 s that it was repairing one, which broke the check 9 times. The repair itself took 0.04 s. We suspect a wait for a pin on the other buffer, and have not shown it. |

## Runs 35 to 39: engines, FP8 and cold starts

Nine rows were drawn from the documents: E1 to E6, D57, U6 and U7. Seven new scenarios check them. All ran on 20 cores with a load average of 40 to 70, and nothing was unsure.

| Run | Package | Seed | Scenarios | Counts | Broken |
|---|---|---|---|---|---|
| 35 | 8914c31 | 183314 | the new ones but the next | 65, 67, 7,693, 804 | none |
| 36 | 8914c31 to c516fda | 548970 | `waves_beside_parted_relays`, with only its second wave | | No verdict: the machine's disk filled, and tore the record. |
| 37 | c516fda | 548970 | the same, with both waves | 16, 12, 1,967, 163 | none |
| 38 | 96115dd | 607261 | `paused_rollouts`, `lasting_servers`, `long_rollouts` | 16, 37, 3,783, 307 | D14, once |
| 39 | c48049a | 183314 | `checkpoints_before_keyframe`, made harder | 6, 5, 979, 159 | none |

Before run 38, replies across versions lost their own tag, so E1 now demands that they have none. Runs 35, 38 and 39 caught all their lies. Run 37 missed B8's.
D15's lie at first crashed on run 39's record, which has events with no start.

**Run 38's D14 was the checker's mistake.** A stream began at 64.9 s, the scenario froze its server at 66.4, and after a cut it ended with an error at 78.7, as D32 says it must.
The check dated that error by the stream's headers, and so took it for a refusal with no fault. It now passes over a failure only if the scenario struck that worker's server while the stream ran. No older scenario has such a fault.
The same record then holds. It fails again if that fault is said to be of another kind, or to begin after the stream's end.

Bugs were also planted in a copy of the package:

| Planted | Caught by |
|---|---|
| Every span has the first one's tag | E1, in 38 of 143 cases |
| Every second version cuts what it should pause | E2, in 34 of 114 |
| No request counts as short | E3, in 31 of 31 |
| Every worker is in the first wave | E5, in 93 of 106 |
| A route with no partial reply gives one | E6, in 14 of 63 |
| A store keeps 16 kB for each read of a piece | `test_a_read_of_one_piece_costs_little` |

What the runs showed beside their verdicts:

- In a drain, a short request took up to 1.2 s. On a worker with a reader it took up to 9.8 s, since after a pin of the new version B6 makes it wait. The manual now says so.
- With `--from`, workers served a new chain's keyframe within about 3 s, and within 19 s if their whole region had a wrong tensor and lost a relay. The keyframe needs 74 s of the link.
  Run 35's draft of that scenario proved little: peers had the tensor, and the keyframe never began to cross.
- A cold region served after 93 s, though a relay, a store and two workers failed meanwhile.
- With a start of 18 s, the second wave served after up to 43.8 s, and refused 27 pins in five waves while it was connected and at most 2 behind. The scenarios excuse both, as the manual does. B8 and D14 as worded don't.

The manual now has these exceptions to rows that are still worded without them:

| Rows | Exception |
|---|---|
| B5, B7, D16, D32 | A request with `across_versions` has several versions, its chunks have no tag, and `pin_limit_s` doesn't end it. |
| B8 | A worker in the second wave misses the 30 s. So does one whose server, started by the user, needs other files. |
| D14 | A worker in the second wave refuses pins. |
| D15 | A cold region takes 98 to 106 s. The checker's ideal link carries the chain again, though the promises' own carries each version once. A server that the user starts may need a second start by hand. |
| D39 | `/health` needs no key, and nor do the metrics and the tokenizer of a server that the user starts. |
| D40 | Whoever has that server's key can load other weights. |

No scenario here runs real vLLM, a replica's paused rollouts, or `--from` before the very first version.

## Run 40, at 52b866b

All 78 scenarios ran on one commit, with seed 895786, 20 at once on 32 idle cores, in 11 minutes. They had 734 faults, 1,355 publishes, 80,880 rollouts and 12,856 pins.
**It lost no version, and gave no wrong bits, wrong tag or step back.** Of 79 promises 77 held, and none was unsure. Those that run 34 broke all held, though nothing was done about T14.

| Scenario | Promises | What happened |
|---|---|---|
| `cold_region` | B8 | Ten workers served a version after up to 34.3 s. It was published while their keyframe still crossed, and an ideal link needed 29.7 s, so it was just not excused. |
| `small_tensors` | B17 | Known. One delta took 132,988 bytes, where 131,893 were allowed. |

## Runs 41 to 47: `init` and `run`, evals and preemption

D58 to D67 were listed from the documents alone. Their six scenarios make the cluster with `init`, and start each machine's copied folder with `run`. Each takes 1 to 2 minutes, with a model of 14 MB. None was unsure.

| Run | Seed | Scenarios | Verdict |
|---|---|---|---|
| 41 | 778423 | `run_roles`, `run_machines`, `run_blackouts` | All held, in 65 faults, 30 publishes and 822 rollouts. |
| 42 | 27848 | a draft of `run_rejoins` | All held, which proved little: it struck at a line that the log had from the cluster's founding, and so too early. |
| 43 | 314603 | `evals`, `preemption` | `evals` held, with 959 cases of D64. `preemption` didn't start, as the tree had no `missing_workers_share` yet. |
| 44 | 27848 | `run_rejoins` | **D60 broke.** With two sound servers up, `publish` raised `Unavailable`, and 317 of 424 rollouts were refused. |
| 45 | 27848 | `run_rejoins`, with the fix | All held, with no refusal. |
| 46 | 871676 | `preemption` | D66 held. D67 was called broken in 1 of 4 cases, by a mistake of the checker's. |
| 47 | 417159 | those of run 41, with the fix | All held, in 65 faults, 32 publishes and 888 rollouts. |

**Run 44.** `run` has a member of etcd that restarts removed and added again. etcd removes it at once, but adds it only when the other two have been in touch for 5 s. So after a power cut, or two restarts in a row,
the log had two members for up to 5 s. One of those died then. The removed member exited at each start, though its disk was whole, and the cluster was still down when the scenario gave up after 90 s.
The fix is that a member with data first watches the others' majority for 5 s, which every such restart now costs. Two requests still lie between removal and addition, and no scenario hits that moment.

**Run 46.** The check counted lines with "has taken over", and so also the fenced publisher's own report of its failure. It now looks for the notice's words as the manual gives them, and still demands exactly one, which names the old process.
The same record was judged again, and D67 held.

No scenario here has a bucket, a rotation or a `restore` under `run`, a kept version across a `restore`, the headers that name a version, or the alerts under preemption.

## Independent checks, at 2edbd77d and 99860fa1

An independent load and checker recorded 11 runs at 2edbd77d, with 890 versions and 405 faults. It judged 79 of 232 promises, some in part, and tried no power cut, full etcd or weights over 48 MB.
Three known bugs showed, and no new one: [rot before a scrub](bugs/w48-rot-until-a-scrub.md), [a paused reader](bugs/h8-paused-reader.md), and `Uncertain` where D3 promises `Fenced`.
One lead is unexplained: a replica refused 6 requests 3 to 4 s after a host woke from a pause.

Two more runs at 99860fa1, with seed 90417, had 86 versions and 42 faults. Rot before a scrub showed again, in 9 pins.
The checker also flagged one `FencedMidway` under D4 and D5, since it compares the names of errors. That one is a `Fenced`, and is D3's fix.

The scripts that first showed the known bugs ran at 0a79f4e6. Of the latest 64, 62 behaved, and two failed by themselves and prove nothing. One lacks the keys that a replica now needs, and the other's worker never listened.
An older script, about SGLang's rounding of a router's bias, fails by itself too, as it does at 573ce650: its server stops answering at the first load. We did not trace why.

## Run 48, at 35b72c0f

All 86 scenarios ran on one commit, with seed 191367, 7 at once on a shared machine, in 31 minutes. It was the first whole run with packs and patches. There were 818 faults, 1,473 publishes, 83,300 rollouts and 12,183 pins.
**It lost no version, and gave no wrong bits, wrong tag or step back.** Of the 89 promises that it exercised, 83 held, six were broken, and none was unsure. All 89 lies were caught, and no scenario failed by itself.
B19, D30, D34, D40, D42, D44, D49 to D56 and R5 to R7 are left to other tests.

| Scenario | Promises | What happened | At fault |
|---|---|---|---|
| `bucket_upheavals` | B13, 1 case | After a cut, a keyframe from the trainer crossed beside the one compacted from it, at 1.87 copies. | The relay, [now fixed](bugs/x-two-keyframes-after-a-cut.md) |
| `hostile_gateway` | D36, 1 case | The rig's reader died, since the scenario ordered pins on workers with one buffer. | The rig. The scenario has two buffers again. |
| `slow_relay` | B13, 4 cases | Three deltas cost 1.25 to 1.48 copies beside a relay that crawled both ways. One cost 1.60 beside a relay that only sent at a crawl, and had wrongly taken itself to have recovered. | The relay: [T42](bugs/t42-a-slow-relay-s-pieces.md), open |
| `restart_waves` | B8, 9 cases | The second wave served after up to 40.5 s. | [T45](bugs/t45-waves.md), open |
| `waves_beside_parted_relays` | B8, 7 cases; D14, 10 | The same, after 38.7 s. The second wave also refused pins, once another version had taken its buffer. | T45, open |
| `cold_region` | B8, 10 cases; D15 and U7, 1 each | One worker served just after its 90 s. A version that was published 35 s into the start took 55 s. | [The link's limit](bugs/t44-cold-region.md#what-no-fix-can-remove) |
| `cold_region_in_faults` | B8 and D15, 4 cases each; U7, 1 | The region served after 93 s, while a store, a relay and two workers failed. A version that was published 12 s into the start took 81 s. | The same |

## Runs 49 to 54: patches, several engines, streams and bulk joins

Run 48 had packs throughout, one buffer in the scenarios whose engine takes a copy, and a bulk join wherever a host started empty. The stand-in engine was offered patches, but it hashes the result and would hide a wrong one by a full load, and nothing struck it in mid-patch. No worker had several engines, and no trainer published a stream.
Four scenarios now cover those cases, and strike donors in mid-copy. D68 has a check and a lie. These runs had two to five cores. Runs 49 and 50 had nearly the package of 35b72c0f, and the later ones had the relay's fix too.

| Run | Seed | Scenarios | Counts | Broken |
|---|---|---|---|---|
| 49 | 577636 | `patches` | 7, 14, 708, 0 | none |
| 50 | 597000 | `several_engines` | 6, 23, 1,116, 0 | E3, 28 cases |
| 51 | 738111 | both | 13, 38, 1,858, 0 | E2, 1 case |
| 52 | 693205 | `streams`, `bulk_joins` | 23, 36, 1,868, 374 | none |
| 53 | 191367 | `hostile_gateway`, `slow_relay` | 5, 41, 3,057, 607 | B13, 1 case in `slow_relay`: 1.57 copies beside the relay that only sent at a crawl |
| 54 | 191367 | `bucket_upheavals`, `several_engines` | 29, 64, 2,847, 0 | none. The faults that broke B13 in run 48 came again. |

Both breaches came of checks that knew only one engine. Each change applies only to records with several, so no older scenario is judged otherwise.

- In run 50, short requests got the new version at once, from an engine that had no rollout to drain. D68 requires that, so E3 now says so. They must still finish within 2 s.
- In run 51, a frozen engine kept the buffer, as it may for 13 s, and a version took 9.4 s. E2's check of a prompt swap applies only where no fault was, and it now counts that engine as one. The same record then held.

A review then tightened two of these changes, and ran each once on three cores. No promise was broken.

- E2's check had skipped every version beside any failed engine. It now allows 13 s more beside an engine that hangs, and nothing more beside one that is dead or fails its load. That gave 30 cases for 27, in `several_engines` with seed 738111.
- With two buffers, `hostile_gateway` no longer covered an engine's default settings. `hostile_gateway_with_one_buffer` does, without the pins (seed 191367).

## Run 55, at 48df83c6

All 91 scenarios ran on one commit, with seed 156517, 12 at once on 32 shared cores, in 20 minutes. There were 853 faults, 1,564 publishes, 88,343 rollouts and 12,916 pins.
**It lost no version, and gave no wrong bits, wrong tag or step back.** Of the 90 promises that it exercised, 83 held, seven were broken, and none was unsure. All 90 lies were caught, and no scenario failed by itself.
Those that held are B1 to B7, B9 to B12, B14 to B18, R1 to R4, U1 to U6, E1 to E4, E6, and every D that is neither in this table nor [unchecked](#what-run-55-does-not-check).

| Scenario | Promises | What happened | At fault |
|---|---|---|---|
| `restart_waves` | B8, 10 cases | The second wave served after up to 43.5 s. | [T45](bugs/t45-waves.md), open |
| `waves_beside_parted_relays` | B8, 6 cases; D14, 7 | The second wave served after up to 39.2 s, and refused pins once another version had come. | T45, open |
| | E5, 35 cases | **New.** Of six workers, 1, 2 and 4 restarted first, where the check expects 1, 2 and 3. Worker 4's rollouts waited up to 18 s, and got the new version. The other three went on serving. | The relays, open. Each picks the wave from the workers that it has lately heard of. Their lists probably differed, which we did not trace. |
| `slow_relay` | B13, 4 cases | Four deltas cost 1.25 to 1.38 copies beside a relay that crawled both ways. | [T42](bugs/t42-a-slow-relay-s-pieces.md), open |
| `cold_region` | B8, 10 cases; D15, 9; U7, 1 | Nine workers missed their 90 s, by up to 3 s. A version that was published 55 s into the start took up to 38.6 s. | [The link's limit](bugs/t44-cold-region.md#what-no-fix-can-remove) |
| | D38, 1 case | **New.** `status` exited with 1 and said that no worker serves, 65 s into that start. That was true. | The check, which credits emptied workers with the version that they had before. It is unchanged. |
| `cold_region_in_faults` | B8, 5 cases; D15 and U7, 1 each | One worker served just after its 90 s. A version that was published 54 s into the start took up to 36.1 s. | The link's limit |

Two fixes came after this run: [a relay's idle connections](bugs/x-hedged-reads-left-connections.md#again-from-the-relays-start), and [a lock round the publisher's use of torch](head-precision.md#two-threads-left-torchs-flags-set).
With both, at a447bdd3, only `stores` was run again (run 56, the same seed, on two cores). It had 12 faults, 20 publishes and 704 rollouts, and all its 26 promises held.

**E2's check had a second reading.** It judges every record with one engine to a worker as it did at 35b72c0f. It is looser in one case, which only `several_engines` has: beside an engine that hangs, a swap gets 22 s and not 9 s.
The 13 s between them are [the design's own wait](several-engines.md), and B8's 30 s still apply.

### What run 55 does not check

Each of the five promises that the system was built for has a check. [Other tests](../tests/promises.md) cover most of what follows.

- B19, D30, D34, D40, D42, D44, D49, D50, D52, D54, D55 and R5 to R7 have no check. D51, D53 and D56 have no verdict of their own, and count only in part under B8, B17 and D39.
- Some are checked in part. D19 has no liar, D27 no wrapper or LoRA, D38 no `expected_workers`, D39 only outsiders, D43 no etcd, D57 no `fp8_block_ue8m0`, and R1 no later stage's pin.
- No scenario has a real engine, a router or a `Loader`. No model is over 84 MB, and no region has over 12 workers, so nothing here shows a promise at full size.
- What only the manual's other pages promise has no verdict. An earlier list counted 126 such promises.

## How long it takes

In seconds, with the cluster's start: 204 minutes in all. `dark_region` and `slow_store` were timed while their bugs showed, which takes longer.

| Scenario | s | Scenario | s | Scenario | s | Scenario | s |
|---|---|---|---|---|---|---|---|
| `bucket` | 179 | `frozen_relay` | 154 | `lost_log` | 194 | `slow_link` | 156 |
| `chaos` | 222 | `full_disks` | 265 | `lost_machine` | 133 | `small_disks` | 151 |
| `crowd` | 173 | `gateway` | 189 | `paused` | 189 | `small_tensors` | 43 |
| `cuts` | 190 | `hard_restores` | 160 | `ranks` | 204 | `split_relays` | 141 |
| `dark_region` | 337 | `hostile_clients` | 122 | `relay_disks` | 163 | `steady` | 187 |
| `dense_row` | 168 | `hostile_gateway` | 151 | `replaced_trainer` | 181 | `stores` | 176 |
| `empty_disks` | 115 | `hostile_nodes` | 224 | `restarts` | 163 | `trainer_outage` | 195 |
| `etcd_members` | 164 | `hung_disks` | 235 | `rollbacks` | 176 | `trainers` | 201 |
| `failed_reads` | 181 | `keyframes` | 172 | `rolling_stop` | 115 | `undone_commit` | 109 |
| `failing_disks` | 235 | `layouts` | 100 | `rotation` | 96 | `woken_relay` | 147 |
| `ailing_leader` | 251 | `crash_loops` | 181 | `lagging_relay` | 138 | `partial_partitions` | 213 |
| `slow_relay` | 186 | `slow_store` | 405 | `stutters` | 227 | `bad_peer` | 126 |
| `failing_engines` | 110 | `guests` | 122 | `link_limit` | 93 | `long_rollouts` | 112 |
| `masters` | 50 | `moves` | 105 | `small_files` | 106 | | |
| `upheavals` | 276 | `bucket_upheavals` | 286 | `blackouts` | 209 | `diverging_run` | 156 |
| `overtaken_delta` | 125 | `drain_before_dense` | 92 | `rot_beside_empty_relays` | 161 | `swept_disks` | 356 |
| `swept_memory` | 76 | `paused_rollouts` | 183 | `lasting_servers` | 141 | `restart_waves` | 178 |
| `waves_beside_parted_relays` | 177 | `quantized` | 132 | `cold_region_in_faults` | 153 | `checkpoints_before_keyframe` | 151 |
