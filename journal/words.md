# The journal's words, and today's

The code had about 70 words of its own, and a reader who searched it for "compaction" or "lease" found nothing. It now uses the
field's standard words. The journal tells what was true when each page was written, so it keeps the old ones. This table translates
them. Paths are under `src/weightrelay/`, and old modules are written without their ending.

| In the journal | Now | Where |
|---|---|---|
| fold, folding; a folded keyframe | compact, compaction; a compacted keyframe | `storage/compaction.py` |
| draft | pending version, `PendingVersion` | `protocol/announcements.py` |
| stage (the verb) | pre-apply | `worker/building/builder.py` |
| cutoff, `cutoff_s`, `--cutoff` | lease, `lease_s`, `--lease` | `config.py` |
| spacing, `spacing_s` | `min_publish_interval_s`; in `explain`, `interval` | `config.py` |
| mend | repair | |
| secure (the verb); keeper, `store/keeper` | replicate; `Replicator` | `store/replicator.py` |
| archive, `io/pieces/archive` | `BlobStore` | `storage/disk.py`, `storage/bucket.py` |
| depot, `io/pieces/depot` | `PieceCache` | `storage/cache.py` |
| vault, `store/vault` | `DurableStore` | `store/durable.py` |
| witness, mark, `io/log/witness` | high-water mark, `HighWaterMark` | `log/high_water_mark.py` |
| to witness the log | `quorum_read` | `storage/stores.py` |
| vigil; a break | `GapDetector`; a gap | `protocol/freshness.py` |
| news | commit notification | `protocol/signed_head.py` |
| `Heads`, `worker/heads`, `relay/heads` | `HeadWatcher` | `worker/head_watcher.py`, `relay/head_watcher.py` |
| `store/heads`; `protocol/heads` | `HeadServer`; the signed head | `store/head_server.py`, `protocol/signed_head.py` |
| feeder, spare, bringer, donor | peer; the sender of a piece | `worker/peers.py` |
| offer, arrivals | announcement | `protocol/announcements.py` |
| guide; usher, seating | peer list; tracker | `protocol/tracker.py` |
| gift; joiner | snapshot piece; bootstrapping worker, or new worker | `worker/building/bootstrap.py` |
| seat, bench, stripe, loan, ration, insist, rested, debt, `worker/fanout/` | Gone with the striped trees | `protocol/scheduler.py` took their place |
| lane, line; right of way | connection pool; priority | |
| parted | partitioned | |
| roll, `relay/roll` | `WorkerRegistry` | `relay/registry.py` |
| chronicle, `io/node/chronicle`; story | `VersionHistory`; `VersionRecord` | `storage/history.py`, `monitor/history.py` |
| survey; surveyor, `monitor/survey` | `FleetStatus`; `StatusCollector` | `monitor/fleet.py`, `monitor/collector.py` |
| letter, `publisher/ranks/letters` | message | `publisher/ranks/messages.py` |
| errands | `OpenRequests` | `runtime/stopping.py` |
| `together`; `each` | `gather_or_cancel`; `map_bounded` | `runtime/tasks.py` |
| `Changes`; `Budget` | `Notifier`; `ByteSemaphore` | `runtime/waiting.py` |
| `io/process/`, `io/node/stopping`, `io/files/writing` | | `runtime/` |
| `io/net/`, `io/keys/` | | `net/` |
| `io/net/sources`; `io/node/running` | | `net/hedging.py`; `net/service.py` |
| `io/pieces/`, `io/log/`, the rest of `io/files/` | | `storage/` |

Some old words stay, because scripts outside the project read or pass them:

- the key `staging` of `status --json` and of a worker's `/status`;
- the names in `results/*.json`, such as the scenario `folds`, the fault `kill_feeder` and the count `asked_past_cutoff`;
- the Python argument in `Settings(cutoff_s=...)`. In `cluster.toml` the key is `lease_s`, and the old key is refused.

## Later moves

| Older pages say | It is now |
|---|---|
| `integrations/callback`, `trl`, `verl`, `logprobs/` | in `trainers/` |
| `integrations/transformers/`, and the worker's side of `integrations/vllm/` and `integrations/sglang/` | in `engines/` |
| `publisher/restore`, `rollback`, `branches`; `publisher/keeping` | in `operations/`; `storage/keeping` |
| `local/etcd`, `probe`, `processes`, `janitor`, `signals`; `local/units` | in `machine/`; `runtime/units` |

What runs inside an engine stayed in `integrations/`. Users type four of those paths on their engines' command lines, so moving them would have needed a forwarding module for each.
