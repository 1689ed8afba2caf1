# The audit

[The promises](../docs/promises.md) are checked from outside by [`make audit`](../tests/audit/README.md). Every run is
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

Runs 1 and 6 together exercise 52 of the 69 promises, and each of those checks has caught its lie. Those that are not listed held. All 40 scenarios have not yet
been run in one go. Run 5's B17 is real, and now has `small_tensors` to itself. Its B12 came of that: the checker takes a failed attempt to be of B17's size.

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
| `empty_disks` | B2 | The rig started an empty member of etcd without [the guard](bug-l2-empty-disk.md) that `deploy/` now has. The log went backwards, the stores said so, and `export` was refused. No number was used again. The rig now uses the guard, and run 9 held. |
| `chaos` | B13 | New. All that one relay sent was lost for 12 s. Afterwards the link carried 1.9 MB for a version of 0.33 MB, though its sibling had the two versions between. That fault alone did it again in two of four tries. Probably its requests waited in TCP, but we didn't trace them. |
| `dark_region` | B13 | The check's fault, and not mended. The power cut destroyed the region's copies, so 21.2 MB of keyframe and chain crossed again, once, in 22.5 MB. The promise allows that, but the check allows only 3 s of the link for each fault. |
| `split_relays` | B8, B13 | Known as T1. Versions crossed twice, and one took 36 s. |
| `small_tensors` | B17 | Known. Deltas of up to 2.4 times XOR in planes. |

## What it doesn't reach

- `replaced_trainer` has not yet hit the race in which a worker mixes a failed attempt with its retry, in four runs of 24 rounds. A clean run proves no fix of that.
- `undone_commit` needs a window of a few seconds, and missed it in run 1.
- `rollbacks` fills the disks, but no rollback has yet been refused there. Nothing forges a mark in the bucket, and no node here lies about pieces: `make faults` has those that do.
- B19, D19, D27, D28, D30, D33 to D35, D40, D42 to D44 and D46 to D50 have no check here. [The list](../docs/promises.md) names the test of each. Those tests were not part of these runs.

## How long it takes

In seconds, with the cluster's start: 114 minutes in all. `dark_region` waits out its limits while its bug shows.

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
