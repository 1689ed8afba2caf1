# Metrics, alerts and logs

Before, every node exposed whatever its imports had registered, nothing spoke for the fleet, and each
worker logged a line of free text for each version: 900 lines a step with nothing wrong.

## Choices

These were argued, not measured.

- **The monitor's verdict, not a second one in PromQL.** `fleet_promise_at_risk` is what `status` says,
  so the two can't disagree. The price is a monitor that must be up, which has an alert of its own.
- **Risk warns, harm wakes.** The first rules made the verdict critical. But it counts a lost spare, and
  one dead worker of 900, so somebody would be woken most nights.
- **One counter for all failures**, labelled by the loop and the error's class, where each trouble might
  have had its own. A new loop is counted without anyone remembering to.
- **Prometheus has a role of its own.** The operator's keys would have done, but they can export weights.
- **The publisher uses the default registry.** A port is the trainer's to open. A push gateway would
  have been another server.
- **logfmt, not JSON**, since the first reader is a person with `grep`.

## A real Prometheus

Prometheus 2.42 with the sample and the rules unchanged, so scraping every 15 s. Four local clusters of
3 to 6 workers, with a 4 MB version every 6 s and rollouts throughout, on three cores of the shared 32-core
Xeon VM. Three had TLS; the last had none, and a worker that joined unlisted. Faults were struck once,
from a throwaway script round `tests/deploy/prometheus.py`. Nothing fired in the 100 to 130 s before them.

| Fault | Alert | Fired after | Cleared, after the repair |
|---|---|---|---|
| a store and a relay killed | `PublishingAtRisk`, `WorkersLate` | 132, 144 s | 15, 27 s |
| a second store killed | `VersionUnsafe`, `CannotPublish` | 76 s | 15 s |
| | `PublishFailing` | 90 s | 9 min |
| a region's relays frozen | `WorkersStale`, `RegionStale` | 146, 162 s | 28 s |
| the monitor killed | `MonitorDown` | 137 s | 12 s |
| all of etcd wiped, then `restore` | `LogRefused`, `CannotPublish` | 22, 88 s | 66, 12 s |
| a bit flipped on a store's disk | `DiskRotting` | 22 s | not waited for: an hour |
| and in a worker's memory | `MemoryRotting` | 15 s | likewise |
| an engine restarted four times | `EngineFailing` | 21 s | 10 min |

The other 11 of the 23 have fired only under `promtool`. With no fault, the link carried 0.99 to 1.00
copies of a version by the rule's count, and a relay sent at most 1.53. A worker has about 25 series, or 50
with an engine. The 154 s for which a region was cut off cost each of its workers three lines of log.

## What went wrong

- The sample gave the monitor the label `role="monitor"`, so Prometheus renamed the `role` of the nodes that
  it counts, and two critical alerts could never have fired. `promtool` can't see that. So the test now asks
  a real Prometheus for every selector in the rules.
- Nodes that are stopped together can lose each other for a moment, and a warning came with the first
  failed request. Now a node must be out of reach for 5 s. Other errors are still logged at once.
- A traceback inside a record no longer starts a line, which is where the fault campaign looked for one.
  It now looks anywhere.
