# CI in lanes

## The problem

`.ci/run` took 39 minutes on 32 cores, and it runs twice before anything lands. Its nine stages ran one after another, and most left cores idle: `make test` used 12,
and the three fault campaigns 8, 3 and 4 clusters. No stage's time was known.

## What each stage costs

On a 32-core EPYC (Zen 5) VM. The first two columns are from before this change, with each stage pinned to a few cores beside other load, so they are pessimistic. The last is from the first run of the lanes on an idle machine.

| Stage | Processor minutes | Seconds, on cores | Seconds in its lane |
|---|---|---|---|
| Installing, from a fresh clone | | 108 for the tools, and then 205 for the engines | 134, and the engines by 189 |
| `lint` | | | 26 |
| `test` | 102 | 715 on 10 | 694 |
| The fault campaign | 51 | 390 on 10 | 263 |
| With a gateway; with a bucket | 7; 20 | 139; 189 on 5 each | 39; 52 |
| `test-deploy` | 33 | 435 on 5 | 247 |
| `test-engines` | 31 | 675 on 12 | 552, with more tests |
| `test-checker` | 26 | 375 on 5 | 251 |
| `test-known` | 13 | 242 on 5 | 225 |
| `test-bench`; `test-verl` | 3; 1 | 130; 57 | 100; 63 |

That is about 290 processor minutes, so 32 cores can't do it in under 9, and the tools must be installed first.

## The options

| | Result |
|---|---|
| Everything at once, unpinned | Not run as such. But beside other work, at a load of 80 to 150, the campaigns and the checker's tests of the real system reported workers "cut off for 4 s", on the old code as on the new. Their lease is 4 s, and starved nodes break it. |
| Four lanes of 10, 12, 5 and 5 cores | By the costs above, the campaigns fit only behind `test`, which would end at 19.5 minutes. |
| **Three lanes of 10, 11 and 11** | 1,079 s. The lanes ended at 849, 987 and 1,079 s, so `test-known` and `test-bench` then changed places: **977 s**. |
| A higher priority, to run beside other work | We tried `nice`, but the kernel schedules each session as a group, and the run starved all the same. It took 1,375 s. |

Three things made the lanes possible. Installing the engines used to build the kernel in place, so every test waited for 3.5 GB; now the build is a step of its own, of 20 s.
The engines' tests used a quarter of their cores, and now run one for each two cores. The drills ran one test for each three cores, and now two, since they passed with one core each.
The campaigns keep their seeds and their numbers of clusters, which decide their schedules.

A machine with under 32 cores runs the lanes one after another. That was tried only with stand-in commands, on 2 cores. There, as on 32, each stage's failure failed the run. The first version hung if
the background install was killed.

## What is left

`test` is the next limit. All three lanes are now within a minute of each other, so a new minute of tests costs CI a minute.

In that first idle run, a paused reader in `test_a_layout_shrinks_no_file_under_a_reader_that_is_paused_in_a_pin` died of SIGHUP, and nothing else in its process group did. We found no sender, and 72 more runs of its cases passed.
We guessed at a signal to a stale id, and were wrong. Later a frozen rank died in the same way, and both had been *paused*. The sender is the kernel, which hangs up on an orphaned
process group that has a paused member. Our vLLM launcher left one child in the caller's group and moved to a group of its own, so each server that ended in the engines' lane
counted as orphaning CI's group. It now takes a session of its own. A worker under systemd or Slurm had the same exposure.

The second run failed in a drill of `restore`, which had committed and then reported "the log is being restored". By reading, a store that had just started gave the confirmation the result of
a check that it had begun earlier. A refusal from shared work that began before the call is now checked again. A test shows that order of events.

## The campaign had too few cores

The fault campaign failed in two of four runs of these lanes, each time because a lease of 4 s ran out. In the second, two clusters that share nothing refused within 1.5 s of each other, one of them with no fault in force.

The table above already had the cause: 51 processor minutes in 263 s are 11.6 cores, and the lane had 11. The campaign's own default is two cores for each cluster, and before the lanes its eight clusters had all 32.
With one core for each, three of four clusters broke `available` at the same moment, while two of them restarted a store: each request took a tenth of a second, and a read of the head 2 s. Even with no fault, reads grew 2.9 s old.
With two cores each, and [a worker keeping its place in a read](failover.md#an-election-and-two-dead-stores), no read in two clusters grew older than 2.6 s.

The campaign now runs after the other lanes, on 24 cores. Its seed, clusters, workload and limits are the same. `test-known` waits much, so it runs beside it.

The short campaign with `--lasting` showed the same before it joined CI: three clusters on four cores of a busy machine refused once, before any fault. In CI they have eleven.

The first run of these lanes took 1,211 s. With `lint` and one short campaign moved to the engines' lane, the next took **1,118 s**, and passed whole. The campaign passed in both, in 208 and 216 s.

The next two failed in a drill of rollback, where two versions in a row had the same step. We first blamed a wait that could end too soon, and were wrong. The drill's trainer took its steps
from its process id. When ids wrapped, a restarted trainer seemed to have resumed from an earlier step, and was rightly published several times. Its steps now come from a clock.
