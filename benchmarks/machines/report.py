"""Judges the records of a run, and sums up each phase of it."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import asdict
from typing import Any

from benchmarks.machines.records import (
    Answered,
    Called,
    Checked,
    Counted,
    Published,
    Record,
    Started,
)
from weightrelay.config import Cluster

Figures = dict[str, Any]

_FEEDER_SHARE = 0.05  # of a delta. Less is only news of the head.


class Run:
    def __init__(self, cluster: Cluster, records: Iterable[Record]) -> None:
        self._cluster = cluster
        self._published: dict[int, Published] = {}
        self._answers: dict[str, list[Answered]] = defaultdict(list)
        self._checks: dict[str, dict[int, Checked]] = defaultdict(dict)
        self._every_check: list[Checked] = []  # A version may be checked twice.
        self._counts: dict[str, list[Counted]] = defaultdict(list)
        self._calls: dict[int, list[Called]] = defaultdict(list)  # by step
        self._started_at: dict[str, float] = {}
        for record in records:
            match record:
                case Published():
                    self._published[record.version] = record
                case Called():
                    self._calls[record.step].append(record)
                case Started():
                    self._started_at[record.node] = record.at
                case Answered():
                    self._answers[record.node].append(record)
                case Checked():
                    self._checks[record.node][record.version] = record
                    self._every_check.append(record)
                case Counted():
                    self._counts[record.node].append(record)

    def phase(self, workers: list[str], versions: range) -> Figures:
        """A worker that never served a version took for ever."""
        times_s = {(w, v): self._time_s(w, v) for w in workers for v in versions}
        checks = [self._checks[w][v] for w, v in times_s if v in self._checks[w]]
        each = [self._version(workers, version) for version in versions]
        depths = {version: self._depths(workers, version) for version in versions}
        by_depth = defaultdict(list)
        for (worker, version), time_s in times_s.items():
            by_depth[depths[version].get(worker, 0)].append(time_s)
        return {
            "workers": len(workers),
            "model_bytes": self._published[versions[0]].model_bytes,
            "time_to_fleet_s": _spread(version["time_to_fleet_s"] for version in each),
            "worker_s": _spread(times_s.values()),
            "by_depth_s": {depth or "unknown": _spread(s) for depth, s in sorted(by_depth.items())},
            "rollouts": sum((Counter(check.rollouts) for check in checks), Counter[str]()),
            "wrong_answers": sum(map(self._wrong_answers, workers)),
            "wrong_buffers": sum(c.digest != self._published[c.version].digest for c in checks),
            "unchecked_buffers": len(times_s) - len(checks),
            "clock_offset_s": _spread(abs(check.offset.seconds) for check in checks),
            "clock_error_s": _spread(check.offset.error_s for check in checks),
            "versions": each,
        }

    def audit(self) -> Figures:
        """Of everything that was recorded, in a phase or not."""
        checks = self._every_check
        digests = {version: published.digest for version, published in self._published.items()}
        return {
            "rollouts": sum((Counter(check.rollouts) for check in checks), Counter[str]()),
            "buffers": len(checks),
            "wrong_answers": sum(map(self._wrong_answers, list(self._answers))),
            "wrong_buffers": sum(check.digest != digests.get(check.version) for check in checks),
            "wrong_calls": sum(self._is_wrong(c) for calls in self._calls.values() for c in calls),
        }

    def joins(self, workers: list[str]) -> Figures:
        """From each worker's start to its first answer."""
        return _spread(
            self._answers[w][0].at - self._started_at[w] if self._answers[w] else math.inf
            for w in workers
        )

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
            for step, calls in sorted(self._calls.items())
        ]

    def _is_wrong(self, call: Called) -> bool:
        if not call.version:
            return False
        truth = self._published.get(call.version.number)
        return not truth or truth.hash != call.version.hash

    def _version(self, workers: list[str], version: int) -> Figures:
        published = self._published[version]
        slowest = max(workers, key=lambda worker: self._time_s(worker, version))
        stores = [self._spent(node.name, version) for node in self._cluster.stores]
        relays = [self._spent(node.name, version) for node in self._cluster.relays]
        return {
            "version": version,
            "size_bytes": published.size_bytes,
            "changed": published.changed,
            "publish_s": published.returned_at - published.called_at,
            "time_to_fleet_s": self._time_s(slowest, version),
            "slowest": slowest,
            "relay_copies": max(spent["sent_bytes"] for spent in relays) / published.size_bytes,
            "relay_cpu_s": max(spent["cpu_s"] for spent in relays),
            "link_copies": sum(spent["link_bytes"] for spent in relays) / published.size_bytes,
            "link_requests": sum(s["relay_requests"] + s["worker_requests"] for s in stores),
            "step_s": self._published[version + 1].called_at - published.called_at,
        }

    def _time_s(self, worker: str, version: int) -> float:
        published = self._published[version]
        answer = next((a for a in self._answers[worker] if a.version >= version), None)
        if answer is None or not self._checks[worker]:
            return math.inf
        near = sorted(self._checks[worker].values(), key=lambda c: abs(c.version - version))[:3]
        offset = min((check.offset for check in near), key=lambda offset: offset.error_s)
        return answer.at + offset.seconds - published.called_at - published.offset.seconds

    def _wrong_answers(self, worker: str) -> int:
        wrong = newest = 0
        for answer in self._answers[worker]:
            truth = self._published.get(answer.version)
            right = truth and (truth.hash, truth.tokens[answer.prompt])
            wrong += right != (answer.hash, answer.tokens) or answer.version < newest
            newest = max(newest, answer.version)
        return wrong

    def _spent(self, node: str, version: int) -> Mapping[str, float]:
        """From just before this version was published until just before the next."""
        before, after = (
            [c for c in self._counts[node] if c.at < self._published[v].called_at - 0.2][-1].totals
            for v in (version, version + 1)
        )
        return {key: after[key] - before[key] for key in after}

    def _depths(self, workers: list[str], version: int) -> dict[str, int]:
        """Rows from the relay, by who sent whom bytes. Only within a row do they go both ways."""
        least_bytes = _FEEDER_SHARE * self._published[version].size_bytes
        feeders = {
            worker: {name for name, size in check.received_bytes.items() if size > least_bytes}
            for worker in workers
            if (check := self._checks[worker].get(version))
        }
        depths = {relay.name: 0 for relay in self._cluster.relays}
        while below := {
            worker: 1 + min(depths[name] for name in above)
            for worker, names in feeders.items()
            if worker not in depths
            if (above := [n for n in names if n in depths and worker not in feeders.get(n, ())])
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
