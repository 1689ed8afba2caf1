# What no longer waits

**The problem.** In a spike with a keyframe of 2.66 GB, workers were idle for the 12.3 s of `publish`, and served after 24.2 s. A connection had one piece encoded, and
one checked, at a time. A snapshot piece was decoded twice.

- **Checks overlap.** Up to 16 replies or 32 MiB of a connection are checked at once. Waiters and the scheduler hear of them in order and in one step, or an item
  that was wanted again in between would be struck out. A reply is timed to the end of its own check, since replies that are reported together would seem to take no time.
- **Snapshots** are encoded as they are requested, and the builder's decoding is their check. That runs in the builder's task, so nothing writes to a buffer after a build is cancelled.
- **A first version brings its layout,** signed, since a false one could make workers allocate any amount. It travels with the news of the pending version, so nothing stored changes.
- **A store announces at once** what no standing request covers. That had waited for half a second.
- **Each part has a tracker.** Every piece is seeded in each, so a relay needs no layout and interprets no worker's pattern. That costs it work for each part and piece.

`benchmarks.link.first_keyframe`, on a busy machine. These changes and the pump were not timed apart.

| | The link alone | Served after | A relay's loop; a worker's, in s/GB |
|---|---|---|---|
| 500 MB at 200 Mbit/s, the last release, three runs | 13.9 s | 16.3 to 17.3 s | 9.3 to 10.4; 14.3 to 14.9 |
| The same, now, alternately | 13.9 s | 15.9 to 16.0 s | 3.0 to 3.2; 8.8 to 9.4 |
| 2 GB at 2 Gbit/s, now, one run on 8 cores | 5.6 s | 8.8 s | 0.60; 1.07 |

Two to three seconds lie beyond the link's time in both, and new connections need one or more of them to reach the link's rate. A worker's loop includes answering the benchmark
20 times a second. Only a cluster's first version flows early: a later keyframe reaches the workers after its commit.
