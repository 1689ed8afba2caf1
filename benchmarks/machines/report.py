"""Sums up each phase of a run."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import asdict
from typing import Any

from benchmarks.machines import trainer
from benchmarks.machines.audit import Records
from benchmarks.machines.records import Record
from weightrelay.config import Cluster

Figures = dict[str, Any]

_SENDER_SHARE = 0.05  # of a delta
_SLACK_S = 0.2  # Counters are by their own machines' clocks.


class Run:
    def __init__(self, cluster: Cluster, records: Iterable[Record]) -> None:
        self._cluster = cluster
        self._records = Records(records)
        self.workers = list(self._records.started)

    def audit(self) -> Figures:
        records = self._records
        return {
            "workers": len(self.workers),
            "versions": len(records.published),
            "rollouts": records.rollouts(self.workers, -math.inf, math.inf),
            "buffers": sum(map(len, records.checks.values())),
            "wrongs": records.wrongs(),
        }

    def phase(self, workers: list[str], versions: range) -> Figures:
        records = self._records
        times_s = {(w, v): self._time_s(w, v) for w in workers for v in versions}
        checks = [c for w in workers for c in records.checks[w] if c.version in versions]
        each = [self._version(workers, version) for version in versions]
        depths = {version: self._depths(workers, version) for version in versions}
        by_depth = defaultdict(list)
        for (worker, version), time_s in times_s.items():
            by_depth[depths[version].get(worker, 0)].append(time_s)
        since, until = records.called_at(versions.start), records.called_at(versions.stop)
        return {
            "workers": len(workers),
            "model_bytes": records.published[versions.start].model_bytes,
            "time_to_fleet_s": _spread(version["time_to_fleet_s"] for version in each),
            "worker_s": _spread(times_s.values()),
            "by_depth_s": {depth or "unknown": _spread(s) for depth, s in sorted(by_depth.items())},
            "rollouts": records.rollouts(workers, since, until),
            "unchecked_buffers": len(times_s) - len({(c.node, c.version) for c in checks}),
            "clock_offset_s": _spread(abs(check.offset.seconds) for check in checks),
            "clock_error_s": _spread(check.offset.error_s for check in checks),
            "roles": self._roles(workers, since, until, len(versions)),
            "versions": each,
        }

    def joins(self, workers: list[str]) -> Figures:
        """From each worker's start to its first answer."""
        answers, started = self._records.answers, self._records.started
        return _spread(
            answers[w][0].at - started[w].at if answers[w] else math.inf for w in workers
        )

    def comeback(self, workers: list[str], let_back_at: float) -> Figures:
        """From the end of a pause or a partition until each serves what was then the head."""
        records = self._records
        head = max(v for v, it in records.published.items() if it.returned_at < let_back_at)
        had = [
            max((a.version for a in records.answers[w] if a.at < let_back_at), default=0)
            for w in workers
        ]
        return {
            "behind": _spread(head - version for version in had),
            "to_head_s": _spread(records.served_at(w, head) - let_back_at for w in workers),
        }

    def sharded_steps(self) -> list[Figures]:
        """A publish lasts from the last rank's call to the last one's return."""
        return [
            {
                "step": step,
                "machines": calls[0].machines,
                "ranks": calls[0].ranks,
                "publish_s": max(call.returned_at + call.offset.seconds for call in calls)
                - max(call.called_at + call.offset.seconds for call in calls),
                "versions": [asdict(v) for v in {call.version for call in calls} if v],
                "errors": {call.rank: call.error for call in calls if call.error},
            }
            for step, calls in sorted(self._records.calls.items())
        ]

    def _version(self, workers: list[str], version: int) -> Figures:
        published = self._records.published[version]
        size_bytes = published.size_bytes
        since, until = self._records.called_at(version), self._records.called_at(version + 1)
        slowest = max(workers, key=lambda worker: self._time_s(worker, version))
        stores = [self._spent(node.name, since, until) for node in self._cluster.stores]
        relays = {node: self._spent(node.name, since, until) for node in self._cluster.relays}

        def by_region(key: str) -> dict[str, float]:
            totals = defaultdict[str, float](float)
            for relay, spent in relays.items():
                totals[relay.region] += spent[key]
            return totals

        return {
            "version": version,
            "size_bytes": size_bytes,
            "changed": published.changed,
            "publish_s": published.returned_at - published.called_at,
            "time_to_fleet_s": self._time_s(slowest, version),
            "slowest": slowest,
            "relay_copies": max(spent["sent_bytes"] for spent in relays.values()) / size_bytes,
            "link_wire_bytes": by_region("wire_bytes"),  # idle traffic and keyframes included
            "link_keyframe_bytes": by_region("keyframe_bytes"),
            "link_copies": max(by_region("link_bytes").values()) / size_bytes,
            "link_requests": sum(s["relay_requests"] + s["worker_requests"] for s in stores),
            "step_s": until - since,
        }

    def _time_s(self, worker: str, version: int) -> float:
        return self._records.served_at(worker, version) - self._records.called_at(version)

    def _spent(self, node: str, since: float, until: float) -> defaultdict[str, float]:
        counts, spent = self._records.counts[node], defaultdict[str, float](float)
        if earlier := [count for count in counts if count.at < until - _SLACK_S]:
            before = ([c for c in earlier if c.at < since - _SLACK_S] or earlier[:1])[-1].totals
            spent |= {key: total - before[key] for key, total in earlier[-1].totals.items()}
        return spent

    def _roles(self, workers: list[str], since: float, until: float, versions: int) -> Figures:
        """The publisher's memory includes the model, and what its versions are made from."""
        counts = self._records.counts
        roles = {
            "trainer": [trainer.NAME],
            "etcd": [name for name in counts if name.startswith("etcd")],
            "store": [node.name for node in self._cluster.stores],
            "relay": [node.name for node in self._cluster.relays],
            "worker": workers,
        }
        return {
            role: {
                "cpu_s_per_version": _spread(
                    self._spent(name, since, until)["cpu_s"] / versions for name in names
                ),
                "peak_memory_bytes": _spread(
                    max((c.totals["memory_bytes"] for c in counts[name] if c.at < until), default=0)
                    for name in names
                ),
            }
            for role, names in roles.items()
        }

    def _depths(self, workers: list[str], version: int) -> dict[str, int]:
        """Rows from the relay, by who sent whom bytes. Only within a row do they go both ways."""
        least_bytes = _SENDER_SHARE * self._records.published[version].size_bytes
        names = {started.address: name for name, started in self._records.started.items()}
        senders = {
            worker: {names.get(n, n) for n, size in c.received_bytes.items() if size > least_bytes}
            for worker in workers
            for c in self._records.checks[worker]
            if c.version == version
        }
        depths = {relay.name: 0 for relay in self._cluster.relays}
        while below := {
            worker: 1 + min(depths[name] for name in above)
            for worker, its in senders.items()
            if worker not in depths
            if (above := [n for n in its if n in depths and worker not in senders.get(n, ())])
        }:
            depths |= below
        return depths


def _spread(values: Iterable[float]) -> Figures:
    ordered = sorted(values) or [math.nan]
    p99 = ordered[math.ceil(0.99 * len(ordered)) - 1]
    return {
        "count": len(ordered),
        "median": statistics.median(ordered),
        "p99": p99,
        "worst": ordered[-1],
    }
