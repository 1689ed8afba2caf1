# F16: no campaign covered `run`, `keep`, evals or `Workers` (narrowed)

**Found by** a review of the journal. The audit had scenarios for `run`, keeps and evals, but none for what follows.

| New scenario | What it does | With seed 90311 |
|---|---|---|
| `run_batches` | Batches of `Workers` while workers and relays reboot and freeze. The whole log is lost and restored under `run`, with a keep, and a `prune` on each side. | 15 faults and 180 rollouts of `Workers`. All promises held. |
| `replica_rotation` | Every key is replaced under a replica's load, while one host sleeps through a stage. | 8 faults. All promises held. |

Each has run once. The checker now also holds a batch to its `min_version`.

**Still open.** CI doesn't run the audit. No scenario has a bucket or a rotation under `run`.
