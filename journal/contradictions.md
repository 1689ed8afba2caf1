# Where the documents contradicted each other

An independent reader of 0.2.0's documents listed 21 such places. Where the stronger sentence can be made true, the weaker one is a bug, and stands in [the known issues](../docs/known-issues.md) until it is fixed.

| | About | How it stands |
|---|---|---|
| 1 | Rollouts of several versions | `across_versions` was asked for, and tags each span. |
| 2 | Excuses for the 30 s | Open, as the known issues' late versions. |
| 3 | An old disk that votes | Fixed, [under `run`](bugs/l26-old-disk-votes.md) and [in a lab's own etcd](bugs/l26-own-etcd-on-an-old-disk.md). |
| 4 | Which etcd | Only 3.4.23 has run. Neither Debian 12 nor conda-forge gave us a later one. Its stale reads [broke no promise in simulation](bugs/w46-stale-reads.md). |
| 5 | Deleted files in shared memory | The worker serves on. The setting's row was wrong. |
| 6 | A replica's `/readyz` | Fixed: a load balancer [asks `/health`](bugs/x-a-later-host-looks-healthy.md). |
| 7 | Rounding of an FP32 adapter in vLLM | Open. |
| 8 | A pin's memory | Fixed with W43: arrays keep their values. |
| 9 | A drain of less than `drain_s` | D16 holds, counted from the worker's swap. The rest is [a limit](bugs/x-what-a-drain-cannot-give.md). |
| 10 | The call after a rank's failure | A limit: nothing can end another rank's collective. |
| 11 | Pins while a version is skipped | Open, as H22. |
| 12 | A `--from` that hangs | Fixed with H42. |
| 13 | Retired keys | Fixed with S25: `retire` refuses, and `wait` names the node. |
| 14 | The monitor's open `/healthz` | [Fixed](bugs/x-the-monitor-s-health.md). |
| 15 | 2 s more for a hung disk | [Fixed](bugs/x-a-hung-disk-s-late-exit.md). |
| 16 | The monitor's traffic | Open. |
| 17 | A checkpoint from before a keyframe | Its version is kept, but no deltas lead from it to the head. The manual now says that. |
| 18 | 1.12 copies with 900 workers | Open, as T10. |
| 19 | The codec's planes | The codec stays as it is. B17 holds it to the size that the brief's way gives. |
| 20 | Figures for 140 GB and 1.6 GB | The sizing page now links to the benchmarks. |
| 21 | Threads | The help was wrong. |
