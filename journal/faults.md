# The fault campaign

`make faults SEED=n` strikes each of 77 kinds of fault once; `ARGS="--faults 1000"` goes on. Clusters
run side by side, each with TLS, three etcd members, three stores, and two regions of two relays and
two workers, at 50 MB with a cutoff of 4 s. After each fault, or pair of faults, a cluster must
publish again and every node must catch up. A node that dies by itself or logs a traceback is a
violation too. Logs and histories of a cluster with a violation stay in `results/faults/`, and
`--only N` plays its schedule again. The seed fixes the faults, not the machine's timing.

## Choices

- **Injectors don't name their excuses.** Each says what is down, full or unreachable, and
  `damage.py` works out from the guarantees who is connected and whether publishing may fail. So a
  pair of faults excuses what their sum does, and one dead store, relay or member excuses nothing.
- **A fault counts only once it is confirmed**: packets were dropped, the disk has no free byte, the
  node's `Date` header has jumped. One that misses is drawn again.
- **The last try at a strike in mid-publish doesn't wait.** The others wait up to 120 ms, and at CI's
  10 MB the median publish takes 85 ms. Three misses in a row once failed CI, with no violation.
- **A cutoff of 4 s.** An election in etcd takes up to 2 s whatever the cutoff, so 3 s leaves little.
  This was reasoned, not tried.
- **A restore is recorded as a publish** of the bits that it committed, after checking that they are
  those of the last version that returned, or of one begun since.
- **libfaketime** made two clusters spend 44% of their nodes' time in `futex`, until
  `FAKETIME_FORCE_MONOTONIC_FIX=0`. It breaks `time.sleep`, which no node calls, and can't reach etcd.

## Figures

`python -m tests.faults --seed 1535 --faults 1040 --jobs 13 --minutes 21`, at commit 8c64541, on a 32-core
Xeon Sapphire Rapids VM, shared and overloaded (a load average of 90 to 200), in 1,067 s:

**1,035 faults, 332,942 rollouts checked, 4 violations:** three of [guarantee 7](#guarantee-7) and one
of [guarantee 2](#guarantee-2). The checker of the time reported none. They come from checking the
same histories again, after `once` and `exact` were made stricter.

246 pairs overlapped, and 18 more strikes missed. There were 3,772 publishes, 667 exports, 12,781 deadlines of 30 s, and 9,460 refusals
after a cutoff. A fifth of the rollouts went to a worker that was excused. Before a scrub was due,
80 rollouts saw rotten bits, as guarantee 2 allows.

At commit 6d72b34, after two more changes to the stores, `--seed 1553 --faults 144 --jobs 12` gave 144
faults, 51,810 rollouts and no violation, by the laxer checker, and was not checked again. Earlier runs, of about 160 faults in all, found the four
bugs in [bugs.md](bugs.md).

Recovery is in seconds, from the healing until every worker answers with the head of that time, and a
publish returns if the fault could stop one. A fault that overlaps another is charged with the wait
for both. A restarted trainer spends most of its time making synthetic weights.

| Kind | Faults | Median | Worst |
|---|---|---|---|
| `kill_trainer` | 22 | 8.2 | 20.1 |
| `kill_etcd` | 22 | 0.9 | 12.6 |
| `kill_store` | 22 | 1.0 | 13.1 |
| `kill_relay` | 22 | 0.5 | 11.1 |
| `kill_worker` | 22 | 4.1 | 13.7 |
| `freeze_trainer` | 22 | 1.5 | 9.7 |
| `freeze_etcd` | 21 | 0.8 | 6.8 |
| `freeze_store` | 22 | 1.4 | 8.4 |
| `freeze_relay` | 22 | 1.7 | 6.5 |
| `freeze_worker` | 21 | 1.6 | 5.0 |
| `kill_trainer_in_mid_publish` | 21 | 8.6 | 28.1 |
| `freeze_trainer_in_mid_publish` | 22 | 0.5 | 1.9 |
| `machine_lost_after_publish` | 22 | 0.5 | 4.0 |
| `both_relays_down` | 21 | 3.0 | 10.9 |
| `two_stores_down` | 22 | 0.8 | 14.9 |
| `two_etcd_members_down` | 22 | 1.4 | 10.7 |
| `partition` | 17 | 1.0 | 8.6 |
| `one_way_partition` | 21 | 0.6 | 6.9 |
| `region_cut_off` | 21 | 3.6 | 11.4 |
| `region_cut_off_one_way` | 22 | 3.3 | 22.0 |
| `slow_link` | 21 | 0.9 | 8.9 |
| `choked_link` | 22 | 4.0 | 7.9 |
| `empty_disk_etcd` | 22 | 0.5 | 5.7 |
| `empty_disk_store` | 22 | 0.8 | 9.4 |
| `empty_disk_relay` | 22 | 0.9 | 7.8 |
| `empty_disk_worker` | 22 | 3.5 | 8.7 |
| `old_disk_store` | 21 | 0.8 | 7.4 |
| `old_disk_relay` | 21 | 0.6 | 3.7 |
| `old_disk_worker` | 22 | 2.5 | 8.6 |
| `full_disk_store` | 22 | 1.0 | 4.1 |
| `full_disk_relay` | 21 | 0.5 | 9.6 |
| `full_disk_worker` | 21 | 0.6 | 5.0 |
| `full_disks_of_two_stores` | 22 | 1.3 | 7.5 |
| `disk_rot_store` | 22 | 0.8 | 5.0 |
| `disk_rot_relay` | 21 | 0.7 | 9.9 |
| `disk_rot_worker` | 22 | 0.8 | 10.8 |
| `wire_rot` | 22 | 0.6 | 5.6 |
| `memory_rot` | 22 | 1.0 | 5.0 |
| `memory_rot_while_idle` | 21 | 0.8 | 2.8 |
| `clock_jump` | 22 | 1.1 | 10.3 |
| `two_trainers` | 21 | 0.4 | 2.2 |
| `two_trainers_one_frozen` | 21 | 1.2 | 3.6 |
| `trainer_rolls_back` | 21 | 1.3 | 2.3 |
| `burst_of_publishes` | 22 | 1.7 | 3.6 |
| `worker_paused_past_retention` | 22 | 3.6 | 10.0 |
| `reader_killed_with_pin` | 22 | 0.5 | 3.2 |
| `log_lost` | 22 | 7.1 | 24.6 |
| `log_rolled_back` | 22 | 6.4 | 17.1 |

## Guarantee 2

In cluster 0, `memory_rot` struck both of a worker's buffers during a build that took 2.4 s. By its log,
three chunks had already been written and hashed, so the version was activated with them rotten. The
scrub leaves a buffer alone until rollouts can read it, and found them 1.0 s after the activation.
One pin saw the bad bits, 2.8 s after they rotted, where the checker allows 2.0 s. A long build
now hashes its early chunks again before the swap: see [bugs.md](bugs.md).

## Guarantee 7

`once` used to let any stretch between faults draw on the whole run's sent keyframes. Now each is worth
1.1 times a keyframe's coded size, from the version at which it falls due until the next does. Of seed
1535's 588 stretches, 31 carried more than their versions account for:

| Stretches | What they are | Verdict |
|---|---|---|
| 3 | Clusters 1, 9 and 12, before any fault: 54 to 55 MB for 35 to 37 MB, as all 13 clusters started at once | **Violations** |
| 26 | Up to 35 MB more, within five versions of a sent keyframe of 33 MB falling due | Allowed |
| 2 | Clusters 0 and 10: 1.2 and 1.3 MB for a delta of 0.9 MB. By the logs, a slow link had just got an honest relay passed over, which lasts 10 s | Passed, but only because a keyframe was due. A history doesn't say which bytes are a keyframe's |

**Why a starved relay passed for frozen.** With three clusters on two cores, timing each callback
showed no slow one. A relay got about 0.1 s of CPU in every 2 s, and most of it went on sockets, as a
first keyframe opens some 30 TLS connections each way. A probe needs one more, behind them all. Its
2.5 s ran out after 3 to 5.5 s, so the asker was as starved as the asked. Two changes followed:

- A probe gets 25 ticks of 0.1 s of the asker's own loop, and 15 s at most. A healthy asker gives up
  as soon as before.
- A relay that has given up on its sibling lets the sibling wait for its crossings. A relay that was
  frozen and then resumed cost the link 1.51 times a version, and now costs under 1.1
  (`test_a_relay_taken_for_frozen_joins_the_crossings_begun_in_its_place`). The same should cover the
  10 s of being passed over, which was not measured.

With both relays of one `LocalCluster` pinned to a core beside 16 busy loops, and a first version of 50 MB:

| | Runs | Mean bytes on the link | Runs at 1.0 times | Worst |
|---|---|---|---|---|
| Before | 8 | 1.94 times | 0 | 2.01 |
| After | 13 | 1.31 times | 6 | 2.00 |

So the mistake is rarer, and not gone. In the two such runs that were traced, the starved relay had
heard from no store for so long that it called itself unready.

## The last runs

`make faults SEED=24423 ARGS="--faults 1200 --size 10MB --jobs 18 --minutes 12.5 --keep"`, at commit
bd5c6dd, on the same machine (a load average of 33 to 51), in 681 s:

**1,161 faults, 299,557 rollouts checked, 121 violations, from four episodes.** Each was a pair of
faults. None was a wrong answer or tag, a lost version, a step back or a stale admission. Every kind
struck at least 21 times, and 269 pairs overlapped. There were 4,616 publishes, 616 exports and 15,365
deadlines of 30 s. A fifth of the rollouts went to an excused worker, and 150 saw rotten memory before
a scrub was due.

| Cluster | Faults | Violations | Cause | State |
|---|---|---|---|---|
| 7 | One relay frozen, and bits flipped on a worker's wire | 6 refusals in 0.8 s | TLS broke the head read from the sound relay. `Sources.race` asks each node once, so the worker waited out the frozen one's timeout. That is 4 s, the whole cutoff here, and 7.5 s of 15 by default. | Fixed: a node that failed is asked again while others are awaited. |
| 12 | Two stores frozen, and etcd's leader killed | 113 refusals in 3.2 s, by all four workers | The election took 1.75 s, which is over `cutoff_s / 3`. So the third store needed a second, and signed nothing until the others resumed. | Fixed later: see [last-store.md](last-store.md). |
| 7 and 11 | A store's disk rotted while nothing could be published | 2, each of which ended its cluster's run | The scrub skipped the store's `seen` file. | Fixed: see [bugs.md](bugs.md). |

After that fix and a change to the publisher's checksum, at 47e554c, `SEED=10770` with `--faults 288
--size 10MB --jobs 18 --minutes 1.8` gave 229 faults, 60,289 rollouts and no violation. That is too few to
say anything of the other two cases.

With cluster 7's cause fixed too, at 082aefa, seed 24423 was played once more (`--minutes 10.5`):
**1,172 faults, 303,666 rollouts checked, no violation.** Cluster 12's cause was not changed, so it passed
by timing alone, and can come back.

**By hand, at the default settings**, which the campaign doesn't use. At bd5c6dd, with `weightrelay up`, the
README's snippets and the commands, 53 versions of up to 20 MB were published, and 5,293 pins compared
with the trainer's bytes. All were exact, in order, and at most 2 behind.

| Done | Seen |
|---|---|
| A torch state dict; new layouts; every BF16 bit pattern; empty, scalar and transposed tensors | Served exactly. |
| Both relays of a region frozen | The last admission came 13.1 s in. `/readyz` and `/rollout` gave 503 and the reason, and `status` said stale. |
| A worker frozen through 16 versions, with requests queued | It refused them, and served the head 0.5 s after it resumed. |
| A pin held through one version, and through many | Revoked after 60.0 s, and 10.0 s into the wait for its buffer. |
| A store, each etcd member and a relay frozen in turn, for 16 to 35 s | No refusal. The fleet had each version within 5.9 s. |
| Every process killed just after `publish`, and one store's and one region's disks deleted | `up` resumed, and the head was served and exported. |
| Exports by number | Exact if kept, and otherwise the range that is. Version 1 was gone by version 6, as new layouts had forced two folds. |

## Streaming, forwarding and ranks

Nineteen kinds were added. Thirteen need rows, and run in *crowds*: one region, with 14 workers under
one relay. `--crowds` gives every kind a crowd.

| Kinds | What is done | What must hold, besides every promise |
|---|---|---|
| `kill_` and `freeze_trainer_in_mid_stream` | The publish is held with half its pieces sent, or all of them, until a relay has one | A killed call is recorded as failed, not in doubt, so serving it is a violation |
| `kill_rank`, `freeze_rank` | One of three ranks, half way through its pieces | The call fails cleanly. Restarts with 3, 2 and 1 ranks each begin with a delta |
| `staged_memory_rot` | Only the standby buffer, after the next version was hashed in it | |
| `both_relays_lose_disks`, `many_joiners` | Also half the workers; or 9 of 14 at once | |
| `kill_`, `freeze_` and `throttle_feeder`, `feeder_parted_from_peers` | To the worker that is forwarding most | Nobody else is excused |
| Six more `feeder_` kinds | It is replaced by one that withholds, corrupts, trickles, refuses, offers everything, or sends a failed attempt's signed pieces | The others take two versions while it is there |
| `slow_join`, `donor_lost` | The joiner's NIC makes the join outlast two versions, and its busiest donor is killed or frozen | It joins before anything is healed |

- **A publish is held from inside the recording trainer** (`holds.py`), as no signal can be timed to hit
  half of 85 ms. The package has no hook for it.
- **`forwarded` checks 4 copies only before the first fault**, and by the relay's own counter. After a fault,
  a feeder is passed over for 20 s. The 3 s for a bad peer would be a speed test here, so the simulation has it.
- **Three more broken systems** are caught: one doesn't forward, one swaps on a draft, and one trusts what it staged.

All with `--size 10MB`, on the same machine, shared:

| Run | Load average | Faults | Rollouts | Violations | Seconds |
|---|---|---|---|---|---|
| `--seed 5004 --jobs 4`, at ecba61d | 70 to 220 | 67 | 29,163 | 0 | 248 |
| `--seed 5005 --jobs 2`, the crowds' kinds | 40 to 85 | 13 | 9,686 | 0 | 182 |
| `--seed 1 --jobs 2`, the same, on two cores | 14 to 40 | 13 | 9,756 | 0 | 234 |
| `--seed 5003 --jobs 4 --crowds`, earlier | 100 to 300 | 33 | 20,242 | **41** | |

The 41 were refusals within 1.1 s. At a load average near 300, etcd lost its leader though no fault had
touched it, and the relay could read no head for over 4 s. Nothing was changed for that. The run's other crowd
was lost to a crash of the harness, in `clock_jump`: see [bugs.md](bugs.md).

## A second reader's run

`make faults SEED=38663 ARGS="--faults 201 --size 10MB --jobs 10 --minutes 4.5 --keep"`, with the package as at
9dcc911, on the same machine, shared, in 454 s. From this run on, every second call of the trainer and
its ranks is a `submit`, whose tensors are zeroed as soon as it returns.

**200 faults of all 67 kinds, 83,315 rollouts checked, 9 violations, from two bugs.** None was a wrong
answer or tag, a lost version, a step back or a stale admission.

| Violations | Cause |
|---|---|
| Three workers logged tracebacks | `Client.ask` was cancelled in the turn in which its request failed, and nobody read the error. No client saw it. |
| In `donor_lost` a joiner wasn't current within 90 s, which ended that crowd's run and left five workers one version short. Another took 87 s | One failed gift made the joiner drop all 17 on their way. They still arrived, behind them came the same spans of a newer version, and the join outlasted retention. |

Seconds for a join whose NIC needs 7.5, with `--seed 38663 --kinds donor_lost --faults 4 --jobs 4`:

| As it was | Keeping what is on its way | Taking 3 at once |
|---|---|---|
| 55, 67 | 14, 14, 51, 53 | 10, 11, 11, 23 |

Both changes were made, and `ask` was fixed. At acbfac5, `--seed 38663 --kinds donor_lost slow_join many_joiners
--faults 12 --jobs 8` gave no violation, and its eight slow joins took 10 to 36 s. The other kinds were not
run again. **Open:** a joiner whose oldest span falls out of retention takes a whole keyframe, not just that span.

The changes made to existing tests since 473c981 were read too:

| Change | Verdict |
|---|---|
| The simulation forgives rot in a freshly hashed chunk | Guarantee 2 allows it. It is now forgiven only if the scrub is timed from that hashing, and a planted bug shows that. |
| `is_small`, in the ranks' tests | It had been made five times laxer, for one delta that spans two steps. Only that one now gets more room. |
| The link in `test_in_flight.py`, from 200 to 50 Mbit/s | Laxer, and left so. At 200 it failed once in 23 runs, on a busy machine, for a reason that wasn't recorded. |
| The simulation's own `Pipeline` | It hides the real one's parser, which nothing fuzzed. Now it is fuzzed. |
| The planted bug "never insists", in place of "never changes its relay" | Caught, by `hostile` seed 35. None now covers a change of relay. |
| `forwarded` | It had checked nothing in four of the five crowds, as its stretch ended on a sample without counters. Fixed: the same histories give 2.1 to 2.5 copies. |

No recorded history checks these, which rest on other tests: guarantee 9's 3 s, that a region which loses
its relays' disks is sent nothing old, `link_limit_mbit_per_s`, what ranks other than 0 are told, and lying relays.

## What this doesn't show

- Disks are tmpfs, so nothing here tests fsync. etcd's disk is never full or rotten, nor its clock
  wrong, and shared memory is never full.
- Most faults heal within 9 s. Only about 3% of the single ones outlast the 30 s of guarantee 6.
- The campaign doesn't check guarantee 8, `/readyz` or a change of layout.
- The power cut was made at 8419039, and not again. Nothing has timed the second hashing of a build
  that outlasts `scrub_pause_s`, as one of 140 GB would.

## After those fixes

At ff3f549, both at once on one machine, at a load of about 40:

| Seed | Faults | Rollouts | Violations |
|---|---|---|---|
| 38663, as above | 201 | 71,422 | 0 |
| 1, as CI runs it | 67 | 29,161 | 29, in one episode |

The 29 are refusals, for about 2 s, with two stores down. The third said "too few stores": it had
missed the log for `cutoff / 3`, and so would not sign alone. etcd had held an election ten seconds
before, though that this was the break is not shown. guarantees.md allows this and the campaign does
not, as with seed 24423. Seed 1 had passed at e2e2da3, with the same `src/`. It has since been
fixed, with a remainder: see [last-store.md](last-store.md).

## A third reader's run

All with `--size 10MB`, on three to five cores of the same machine, shared. What was fixed is in [bugs.md](bugs.md).

| Run | At | Cores | Faults | Rollouts | Violations |
|---|---|---|---|---|---|
| `--seed 52734 --jobs 4` | 4c48493 | 5 | 65 | 31,968 | 0, but `kill_rank` and `freeze_rank` never struck |
| The same seed, 4 faults of those two kinds, once mended | | 5 | 4 | 7,193 | 0 |
| `--seed 60647 --jobs 4` | before the last fix to `relay/link.py` | 3 | 67 | 32,080 | **1,080** |
| `--seed 71900 --jobs 2 --minutes 2.6`, no crowds | 873cde3 | 3 | 28 | 10,396 | 0 |

No violation was a wrong answer or tag, a lost version, a step back or a stale admission. **The 1,080 are open**:
1,078 refusals, one `publish` of 22 s, and one link that carried 1.44 times its versions. Four clusters had left
three cores no idle time, and most came before any fault to a store, relay or member. But stores then said
"too few stores" for 10 to 30 s with no election, so they may prolong a shortage: after a break, each
`vouch` under way asks all the stores again, and each timeout costs a handshake. That is not shown.

`make test-checker` caught all 20 broken systems, after one stale patch was rewritten. It failed four stories of
the real system while ten more clusters shared its cores. Two had refusals, one observed no deadline, and one
showed a piece crossing twice, which was a bug. After that fix, and without the crowding, the four passed.

| Simulation | Seeds from | Violations |
|---|---|---|
| `hostile`, stopped part of the way | 5273400 | 2, both fixed |
| `hostile:100`, after that | 5273400 | 0 |
| `protocol:2000 roles:100 service:30 ambush:20 peer:15 crowd:10`, at 40b3e64 | 6064700 | 0 |

There was time for 15 of the 44 planted bugs, none of them `hostile`'s, and all 15 were caught. "What was staged
long ago" took 505 of the 600 seeds that it is allowed.

**Two stores down while two members are killed.** Neither the system nor the test is wrong. Guarantee 5 lets the
last store wait, and the checker already excuses a worker from etcd's outage until it is back, or for 90 s. Three such
pairs, played by hand in both orders, gave up to 17 s of refusals and no violation, and `test_checker.py` now has the
case. For the same reason the campaign can't see a last store that fails to vouch after a majority of etcd was only frozen.
`test_scenarios.py` holds that.

| Change to a test | Verdict |
|---|---|
| `pieces=17` in `test_fanout.py` | Laxer: 41.8 s against a limit of 44, where the codec's own 7 pieces take 43.8. Undone. |
| The trickling liar's `Content-Length` | Stricter. Without it a line refuses the reply at once, and nothing trickles. |
| The simulation's `lose_log` and `Pool` | Sound for real members. A log can no longer go back unseen under live connections, which configuration.md forbids. |
| c710aaa and acbfac5 | Stricter. |

Nothing checks these, beyond the lists above:

- The simulation's `protocol` tier has no news and no tethers. Its etcd ignores `serializable`, its connections outlast
  any partition, and it starts pipelined requests at once, where aiohttp takes them in turn.
- No simulated trainer pauses in mid-stream and goes on, which is how a piece came to cross twice.
- No liar invents pieces of the *live* attempt. A store holds each such request for up to 0.5 s, in front of real ones.
- A store's room for uploads is tested with one frozen upload. Each further 96 MB of them should cost another 2 s.

## With the gateway, by a fourth reader

`make faults SEED=n ARGS="--size 10MB --jobs 7"`, on 16 cores of the same machine, shared, in under 4 minutes each.
The package was as at 8e6388b in all three, and every kind struck.

| Seed | | Faults | Rollouts | Violations |
|---|---|---|---|---|
| 119058 | no engine | 67 | 29,574 | 0 |
| 87123 | `--gateway` | 70 | 24,530 | **125** |
| 87123, with the liar mended | `--gateway` | 70 | 25,371 | 0 |

All 125 were a 404 from the campaign's own lying worker, which was started without an engine and so had no
gateway. It now starts as a real one does, and its answers are checked too. No check or excuse was changed.

Ten strikes missed in the three runs, and aren't counted. One was an `engine_restart` that the worker never
reported. By its log that fell within a drain, when the engine is not asked, and the swap's own load mended it.

What attacks on the real engines found is in [bugs.md](bugs.md). The changes to tests since 1ebfa27 were read:

| Change | Verdict |
|---|---|
| The second rank is lost, and not the third (b53c245) | Stricter: the same assertions, on a fault that had never struck at 10 MB. |
| A gateway's rollouts in `pinned`, and samples in `exact` | New rules for new records. The old ones are judged as before. |
| `--gateway` runs no readers, nor `reader_killed_with_pin` | Nothing is lost without an engine, but pins beside one go unchecked. |
| An engine's fault excuses its worker as a starved one | Tags, bits, order and freshness are still held. Refusing and reporting are not. |
| Two planted bugs' patterns, and one new | They follow the code. |

No recorded history checks these:

- That a worker whose engine has failed says so, and within guarantee 10's 1 s or 16 s. If it says nothing, the
  strike counts as a miss. `test_gateway.py` holds the saying, and nothing holds the times.
- Chat, `n` above 1, segments, or a stream's closing `[DONE]`: the load asks for one completion.
- A version's small files, a change of layout, casts and tied weights, all of which have tests without faults.
- A real engine under any fault but its own death: the campaign's is a stand-in that takes a copy.
  Rot under an engine that maps the buffer has one test.
- That an engine computes in the published dtype. vLLM and SGLang convert to their own without a word.

## A split vote

Seed 1 at 572d3da gave three refusals that the checker didn't excuse. etcd's leader was killed, both other
members stood for election within 2 ms of each other, and the log could not be read for 3.0 s. The campaign's
cutoff is 4 s, and counts on elections of at most 2. The workers' last reads were 4 s old for about 0.2 s, so
they refused, as they must. The default cutoff of 15 s has room for this. It [now knows a split vote](bugs/f6-h16-stalls.md).

## A fifth reader: stops, moves, rollback and the bucket

The promises were listed again from the documents. No history had held these:

| Promise | Now held by |
|---|---|
| After SIGTERM a node exits with 0 in time. A worker admits no more, finishes what runs, and frees its memory | `stop_store`, `stop_relay`, `stop_worker`, and the check `graceful` |
| A store or relay moves to a new address with no other restart, and `wait` returns | `move_store`, `move_relay`, which excuse nothing |
| A worker joins unlisted | `join_unlisted` |
| `rollback` serves the old bits under a new number, and fences the trainer | `operator_rolls_back` |
| `status` exits with 1 without a spare, and with 0 for a stopped worker or a healed fleet | The three stops, and the end of every run |
| No `publish` returns while two stores, two members or the bucket are down | `safe`. Failing was excused, but not demanded |
| A publish puts back what the bucket has lost | `objects_then_stores_lost`. `bucket_loses_objects` takes a store's word for it |

`make faults SEED=n ARGS="--size 10MB --jobs 4"` at 2db3544, on six cores of the same machine, shared, in under
6 minutes each. The seeds were drawn at random, each was run once, and every kind struck.

| Seed | | Faults | Rollouts | Publishes | Violations |
|---|---|---|---|---|---|
| 696991 | | 74 | 26,549 | 366 | 0 |
| 895155 | `--gateway` | 77 | 24,029 | 375 | 0 |
| 658759 | `--bucket` | 81 | 27,044 | 389 | 0 |
| 175925 | `--jobs 5 --faults 80 --minutes 4`: the seven new kinds among nine old | 79 | 22,082 | 413 | 0 |

They had 24 stops, with 54 rollouts running at the signal, and 11 calls of `publish` that had to wait. The new
kinds deal seed 1 another schedule: as a small CI machine runs it, just before that commit, it gave 65 faults and no
violation. `make test-checker` passed, with one more broken system, which stops without draining. So did
`make simulate ARGS="--seed 13952900 protocol:10000 roles:300 service:60 ambush:40 peer:40 crowd:40 hostile:30"`.

The changes to tests since 560fef8 were read, those of the last refactoring too. No assertion was loosened.

| Change | Verdict |
|---|---|
| A traceback counts anywhere in a line, and nodes log at `debug` | Needed to stay as strict: logfmt quotes tracebacks, and would mute them after ten. |
| An engine's complaint is matched in logfmt | The same lines as before. |
| Publishing is excused while the bucket is down | As guarantee 1 says. It excuses no worker and no export. |
| The fuzzed routes may leave a `history` | Two names, on stores and relays only, as documented. |
| The last store may refuse with `BadLog` | As strict: any version that it vouches for still fails the test. |
| A joiner is left with version 2, not 1 | It now follows the head. The count of gifts, which is the point, is the same. |
| `test_machines.py` | The same assertions on renamed figures, and three more tests. |
| A rollback's files are compared by name | It corrects a wrong expectation, and is stricter than comparing them joined. |

No recorded history holds these, which rest on other tests or on none:

- A rollout that outlasts `stop_timeout_s`, a second signal, and that a draining store or relay finishes the very
  transfer under way: with a spare, clients can't tell.
- A member of etcd at a new address, a rolling upgrade and a rotation of keys. Each has a drill under load.
- What `status` says in the middle of other faults, its 20 s for a late worker, and the alerts.
- That `publish` gives up on a dead bucket within its timeout, a slow bucket, and anything about Amazon's S3.
- That a joiner costs its relay no keyframe while a peer is current: `forwarded` ends at the first fault.

## After the last fixes

Each is `make faults ARGS="--size 10MB"` with 74 faults, unless it says otherwise, and was run once.

| Commit | Seed | |
|---|---|---|
| before 67ce259, and at it | 1 | **Tracebacks** from relays as they stopped: [mended](bugs.md#a-caller-at-the-moment-of-a-stop) |
| 67ce259 | 455541; 631301, with 72 faults of links, relays and the log | no violation |
| 6da4343 | 1; 155820499 | no violation |
| 6da4343 | 743203 | **Promise 7**, once: [since mended](bugs.md#relays-that-come-back) |
| 2a15815 | 743203; 377115 | no violation in any cluster, but their summaries were lost, so we can't say that every check had work |
| before 453cafc | 302528503, `--jobs 4` | **A store kept a rotten file** while the trainer was dead: [since mended](bugs.md#by-the-campaign-of-seed-302528503) |
| 7490d4e | 743203; 302528503, `--jobs 4` | Those two again: 34,389 and 28,225 rollouts, no violation |
| 7490d4e | 541851185 | 33,513 rollouts, no violation |
| 7490d4e | 14768884, `--gateway` | 77 faults, 30,241 rollouts, no violation |
| 7490d4e | 394273053, `--bucket` | 81 faults, 41,353 rollouts, no violation |
| 7490d4e | 651880098: relays that go and return, and regions cut off | 192 faults, 49,649 rollouts, no violation |
| 7490d4e | 550931433, `--crowds`: joiners, and lost donors, feeders and relays | 80 faults, 47,056 rollouts, no violation |
| 7490d4e | 570416682, `--crowds --size 50MB --jobs 4`: joiners | 30 faults, 23,080 rollouts, no violation |
| 7490d4e | 576713910: stores moved, lost and rotten, dead trainers and lost logs | 98 faults, 46,339 rollouts, no violation |
| 7490d4e | 569477479, `--bucket`: its own faults, lost stores and lost logs | 96 faults, 57,345 rollouts, no violation |

Those at 7490d4e were run by a reader who wrote none of the code, with `--jobs 8` on nine cores, or for 302528503 on six:
876 faults and 391,190 rollouts. In each run of all kinds, every kind struck and every promise's check had work.
`make simulate` found nothing in 11,720 schedules: `--seed 89014905 roles:300 service:80 crowd:120 hostile:80 peer:40`, and
`--seed 952792504 protocol:10000 ambush:100 service:200 crowd:200 roles:600`.

453cafc's diagnosis was checked apart. With the trainer killed in mid-publish, a bit was flipped in each of a store's 75 or so
files. Before that commit, `history` alone was still rotten after 25 s, on each of the three stores. At 7490d4e, every committed
file was back, byte for byte, within 11 s, also when all were cut short or emptied. A store that is restarted before
its scrub still lost its `history`, [until L16](bugs/l16-rotten-history.md).

## Another reader, at f00dfa6

With `--size 10MB --jobs 8` on nine cores, seeds drawn at random, each run once.

| Seed | | Faults | Rollouts | Violations |
|---|---|---|---|---|
| 376558 | | 74 | 31,069 | 0 |
| 382259 | `--gateway` | 77 | 23,360 | 0 |
| 315846 | `--bucket` | 81 | 40,618 | **1** |
| 925062 | `--crowds`: joiners, feeders, relays and cuts | 36 | 18,249 | 0 |
| 272954 | the same, and lying feeders | 96 | 45,963 | 0 |

`make simulate ARGS="--seed 543065 roles:150 service:40 crowd:60 hostile:20 peer:20"` found nothing. Reading found
[a number that `restore` could reuse](bugs.md#a-damaged-mark).

The violation was the checker's. One store's clock was an hour ahead, so the bucket refused it, and a second store was stopped. A `publish`
failed, cleanly, as guarantee 1 says it may: it needs two stores whose clocks the bucket accepts. But a jump of the clock declared no
damage. With a bucket, a store that is over 15 minutes out now excuses a failure if no two others can be written to. A second reader
agreed that the checker had been wrong, and found 3,001 seeds' schedules unchanged. But our first mend was too lax: it also excused
such a clock beside a store that had merely rotted. The second excused it when the other two stores were parted only from each other,
as a third reader found. Both are held again.

No recorded history holds these:

- A damaged or lost mark together with the loss of the stores and the log. `tests/deploy` has those.
- [A ring across two relays](seats.md): a crowd has one relay, and a stall of 10 s would pass `timely`.
- Guarantee 7's finer figures, and the default times of guarantees 4 and 5: the campaign's settings are scaled.

## And again, at 4d87dec

By that second reader, in the same way, on twelve cores.

| Seed | | Faults | Rollouts | Violations |
|---|---|---|---|---|
| 937468 | | 74 | 29,566 | 0 |
| 426698 | `--gateway` | 77 | 23,076 | 0 |
| 792426 | `--bucket` | 81 | 34,933 | 0 |
| 315846 | `--bucket`: the same two faults struck together | 81 | 34,956 | 0 |
| 288689 | `--crowds`: what makes workers change relays | 40 | 18,164 | 0 |

`make simulate ARGS="--seed 975982 roles:300 service:80 crowd:120 hostile:40 peer:40"` found nothing, and the drill of an upgrade from
f00dfa6 passed. Reading found [two more faults in `restore`](bugs.md#a-damaged-mark). No history holds that `publish` must *not*
return while the bucket accepts only one store's clock.

## A third time, at e742bce

| Seed | | Faults | Rollouts | Violations |
|---|---|---|---|---|
| 648225 | | 74 | 29,467 | 0 |
| 516086 | `--gateway` | 77 | 30,299 | 0 |
| 185062 | `--bucket` | 81 | 32,929 | **4**: [a worker parted from its peers](bugs.md#by-the-campaign-of-seed-185062), since mended |
| 636727 | `--bucket`: logs, stores, the bucket and clocks | 64 | 28,885 | **1**, the harness's |

In the last, a `publish` failed 9 s after the killed bucket had been recorded as healed. Its server was listening, but
[held every upload for 15 s](bucket.md). The harness now records the heal once an upload of its own has been taken.
`make simulate ARGS="--seed 443574 roles:300 service:60 crowd:60 hostile:20"` found nothing.

## A fourth time, at 2b9edb5

| Seed | | Faults | Rollouts | Violations |
|---|---|---|---|---|
| 652236 | | 74 | 28,455 | 0 |
| 622193 | `--gateway` | 76 | 29,430 | 0, but **the run failed**: `feeder_trickles` missed three times, and so never struck |
| 878029 | `--crowds`: feeders, joiners and donors | 40 | 27,027 | 0 |
| 185062 | `--bucket`, again | 81 | 32,624 | 0 |
| 636727 | as above, again | 64 | 25,494 | 0 |

`make simulate ARGS="--seed 567591 roles:200 service:60 crowd:120 hostile:40 peer:60"` had **one violation**, and a probe found another
fault. [Both were left open](bugs.md#the-two-that-the-trees-left-open). This reader judged both changes to the harness as strict as before. The clock's excuse was
compared with the old one over all 262,144 combinations of damage to the stores.

## Failing disks, every kept version, and pins beside engines

The campaign had missed the losses of [L1](bugs/l1-lost-commit.md) to L6. It now has more:

- **Passing I/O errors.** One store's reads fail with EIO, or those of all three, or one's file system is read-only. The first run found [a bug](bugs/x-read-only-accounts.md).
- **Every kept version.** The auditor exports one of the last `keyframe_every` versions beside each head, and all of them at the end. Only a full store beside a fault of a
  second store excuses one, or a bucket that loses objects just before every store is lost.
- **Readers under `--gateway`.** A pin counts for `forward`, so an engine must not answer from an older version after it. It doesn't count as the engine's being in time.

It still can't show L1, L2 or L4, as it loses the log only while the trainer is dead and every store is well. The simulation's tier `amnesia` does. With each fix taken out:

| Planted bug | Caught by seed | As |
|---|---|---|
| L1: `publish` doesn't check what the stores read | 0 | `publish` returned a version that one store had saved |
| L2: an empty store counts at once | 1 | a store deleted a version that is kept |
| L4: a restore takes an empty store for a witness | 3 | a number was reused |

The last was missed by 100 seeds at first. The operator waited until all had healed, and the lagging store already had the attempt whose commit was lost. Now half of the schedules differ in each.

8 of the first 150 seeds of `roles` had been failing since [a full store may leave the older chain to others](bugs/x-smaller-store.md). The ledger allowed that only under
`disk_limit_bytes`, and not on a full file system. It now does there too, and then demands that two copies remain.
