# The mesh, simulated

The first simulation of the mesh had one version, no joiners and no link, and ran a copy of the rules. This one runs the real
`Scheduler`, `Tracker` and `Unclaimed`, and the codec's own cutting of pieces. It confirmed the design for new versions, and
found three flaws in joining.

## The simulator

`make bench-fanout ARGS="simulate --scale '1.4 GB' --only late"` runs one table's scenarios at one scale. A trainer, three stores,
a link, two relays and 300 workers each have a NIC and one event loop, which is charged for every piece, announcement and new
connection. `node.py` and `roles.py` stand in for the fetcher, the uploader, the cache, the peers and the builder.

| Scale | Weights; a delta | Link; NICs | Round trip | Encoding; a step |
|---|---|---|---|---|
| fleet900 | 28 MB; 0.3 MB | 2; 5 Mbit/s | 150 ms | 0.03; 10 s |
| 1.4 GB | 1.4 GB; 15 MB | 100; 250 Mbit/s | 90 ms | 2; 10 s |
| 140 GB | 140 GB; 1.5 GB | 10; 25 Gbit/s | 90 ms | 11.7; 30 s |

The link needs 1.3 s for a delta at every scale, and a NIC 32 s for a keyframe.

**What not to trust.** It has not been checked against a real run of the mesh, and it was up to 29% too quick for the trees. The cost of
a piece was measured on the trees' nodes, and those of an announcement (0.1 ms at each end) and a handshake (2 ms) are estimates. It leaves out
TCP's ramp and losses, disks, heartbeats, idle polls, compaction, and a keyframe that the trainer sends. The trees' simulator charged idle polls,
which favours the mesh at fleet900's scale. Each figure below is from one seed and one to six versions, unless it is a range.
The larger runs and the sweep came before one late correction, which made a node read its connections in turn. Of the runs repeated after it,
those with a saturated loop or with failing peers moved by up to a quarter, catch-up at 140 GB halved, and the rest hardly moved.

## New versions

Time-to-fleet in seconds, and the busier relay's copies, with that for the other relay. The link carried 1.00 copies unless a third figure says otherwise.
The trees ran in their own simulator, by `python -m benchmarks.alternatives.striped_trees`, and there a fault strikes one worker, not 15.

| | fleet900: trees | mesh | 1.4 GB: trees | mesh | 140 GB: trees | mesh |
|---|---|---|---|---|---|---|
| 10 workers | 3.2; 3.1 | 2.2; 1.8 | 2.18; 2.6 | 2.28; 1.8 | 13.9; 2.5 | 12.8; 1.5 |
| 300 workers | 6.0; 3.0 | **3.4**; 2.0 | 2.36; 2.6 | **2.41**; 2.0 | 14.3; 2.5 | 12.4; 1.5 |
| All changes in 2% of the model | | 5.1; 2.1 | | 2.5; 2.0 | | 18.8; 1.5 (10 workers) |
| Dense: 14.1 s on the link, the worse of two in a row | | 21.9; 2.1 (100 workers) | | 18.6; 1.8 (30 workers) | | |
| 15 dead | 6.0; 3.0 | 3.3; 2.0 | 2.4; 2.6 | 2.4; 2.0 | | |
| 15 frozen | 6.3; 3.0 | 3.4; 2.0 | 2.6; 2.6 | 2.4; 2.0 | | |
| 15 send at a tenth of the rate | 6.3; 3.0 | 5.6; 2.0 | 2.6; 2.6 | 3.0; 2.0 | | |
| 15 withhold | 6.0; 3.0 | 4.0; 2.0 | 3.4; 2.6 | 3.3; 2.0 | | |
| 150 withhold | | 9 to 20; **3.5 to 6.1** | | 13.0; 2.9 | | |
| 15 have one peer | | 3.5; 2.0 | | 2.4; 2.0 | | |
| 1 has no peer | | 6.2; 2.6 | | 8.0; 2.5 | | |
| 15 have no peer | | 19.1; **9.7** | | 23.3; **9.4** | | |
| A relay dies | | 3.5; 2.0; 1.07 | | 2.5; 2.0; 1.02 | | |
| A relay freezes: the worst version | | 11.6; 2.0; 1.21 | | 10.0; 2.1; 1.03 | | |
| Workers' loops 40 times slower | 6.6; 3.2 | 4.0; 2.0 | 8.9; 2.6 | 10.2; 2.0 | | |
| 200 times slower | 9.8; 2.9 | 13.1; 2.0 | 68; 2.6 | 54; 2.0 | | |

At 1.4 GB, 300 workers take 1.06 times as long as 10, where the aim is 1.2. At fleet900's scale they take 1.5 times as long, since a
delta has only seven pieces and each hop stores one whole.

## Joining and catching up

Seconds until the last worker has the version that was the head at the start, and the busier relay's copies. The trainer goes on publishing.
The link carried 1.00 copies in every case.

| | fleet900 | 1.4 GB | 140 GB |
|---|---|---|---|
| 1 joiner | 34; 2.0 | 33; 2.0 | 254; 1.5 (10 workers) |
| 290 joiners beside 10 | 67; 2.0 | 64; 2.0 | |
| Meanwhile, the worst time-to-fleet of those 10 | 5.3 | 2.7 | |
| A cold region | 126; 3.4 | 75; 2.0 (100 workers) | |
| Its relays are empty too, and the link needs 85 s | 192; **4.9** | 158; 3.7 (100 workers) | |
| 15 workers are 15 versions behind | 31; 2.1 | 21; 2.0 | |
| The region missed 7 versions, and the link needs 8.9 s | 12.5; 2.0 | **9.6**; 2.0 | 58; 1.2 (10 workers) |

A region that missed seven versions takes 1.09 times its link's time at 1.4 GB, and 1.40 times at fleet900's scale, where the aim is 1.5.
At 140 GB it takes 6.6 times: each relay's one loop needs 7 ms for each of 7,300 pieces.

## The flaws, and what was changed

These trials were at fleet900's scale, with 60 to 100 workers. In the first of them a simulated joiner gave up on a span more readily than a real one.

1. **Joiners had nothing to give each other.** All took the lowest span first, so the region moved at the pace of one holder's NIC shared
   by six peers. 58 joiners beside 2 took 139 s and drew 4.0 copies. A random span of those that peers had announced took 86 s, and going round
   from a random place 58 s and 1.9 copies. That also keeps together the spans that share a delta's piece.
2. **Snapshot pieces pushed the deltas out of joiners' caches.** The slower joiners then needed a relay to follow the head. A snapshot piece
   is now dropped when its span is built, since the buffer can supply it.
3. **A busy relay took on ever more workers.** Its quota doubled while any worker stalled, and its own load made workers stall. A cold region
   of 100 drew 20 copies and had not finished after 900 s. Now the quota doubles only for workers that were refused, an unchoked worker is shown
   the later versions too, and a relay starts again from two when more than four unchoked workers stall. It refuses what the choked ones had
   requested. Without that last step, their backlog kept a region with empty relays from finishing in 300 s.

One idea failed: asking a relay only for what no peer has announced. It saved up to a quarter of the copies in a cold region, but made one run with half the workers
withholding twice as slow.

## Where a relay still sends more than 4 copies

- Workers that reach no peer each need a copy from a relay. Nothing can prevent that.
- Where half the workers withhold, a piece can die with its seeds, and so can the help that follows: 4.05 and 6.1 in two runs of three.
- A cold region with empty relays, on NICs so slow that a keyframe's piece takes seconds: 4.9.
- Loops so slow that a version takes 30 s to reach 100 workers: 4.0 at 400 times slower, and 6.1 at 600.

## The constants

None was clearly better overall, so none was changed. Each cell is seconds and a relay's copies, with 60 or 100 workers and one or two seeds.
`--only constants` runs a sweep of this kind with 300.

| | fleet900 | 5 slow peers | Loops 200 times slower | 1.4 GB | Loops 40 times slower | fleet900, missed 7 | Half withhold |
|---|---|---|---|---|---|---|---|
| As built: depth 2, 3 picked peers, 2 seeds, 0.02 s, lowest first | 2.94; 2.0 | 4.80; 2.0 | 10.97; 2.0 | 2.34; 1.9 | 9.68; 2.0 | 11.86; 2.0 | 9.03; 4.6 |
| Depth 1 | 2.94; 2.0 | 4.79; 2.0 | 11.01; 2.0 | 2.34; 2.0 | 9.43; 2.0 | 11.86; 2.0 | 8.96; 4.6 |
| Depth 4 | 2.94; 2.0 | 4.80; 2.0 | 10.92; 2.0 | 2.34; 1.9 | 10.05; 2.0 | 11.86; 2.0 | 9.07; 4.6 |
| 2 picked peers | 3.01; 2.0 | 4.48; 2.0 | 8.41; 2.0 | 2.35; 2.0 | 10.10; 2.0 | 11.77; 2.0 | 14.49; 5.0 |
| 5 picked peers | 3.30; 2.0 | 5.89; 2.0 | 18.89; 2.0 | 2.36; 2.0 | 9.09; 2.0 | 12.11; 2.0 | 10.50; 3.0 |
| 1 seed from the owner | 3.04; 1.5 | 5.22; 1.5 | 10.99; 1.5 | 2.34; 1.5 | 9.89; 1.5 | 11.84; 1.5 | 9.28; 3.2 |
| 3 seeds from the owner | 3.03; 2.5 | 5.34; 2.5 | 10.93; 2.5 | 2.34; 2.5 | 9.87; 2.5 | 11.85; 2.5 | 11.15; 5.4 |
| Announce every 0.005 s | 2.97; 2.0 | 4.75; 2.0 | 10.98; 2.0 | 2.32; 2.0 | 9.86; 2.0 | 11.86; 2.0 | 8.92; 4.6 |
| Announce every 0.1 s | 2.95; 2.0 | 4.52; 2.0 | 11.09; 2.0 | 2.69; 1.9 | 9.73; 2.0 | 11.84; 2.0 | 8.85; 4.6 |
| Rarest first | 2.94; 2.0 | 4.80; 2.0 | 10.96; 2.0 | 2.34; 1.9 | 9.78; 2.0 | 11.86; 2.0 | 8.95; 4.6 |

Depth and order hardly matter for a new version, since its pieces arrive one at a time and a worker seldom has a choice. Two picked peers suit
slow loops, but not a region where many withhold. One seed from the owner saves half a copy at no cost here. We keep two, because
a region with one relay would otherwise lose a piece with every worker that freezes.
