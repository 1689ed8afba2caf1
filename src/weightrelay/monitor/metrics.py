"""The fleet's status as Prometheus wants it: gauges for the whole fleet, and a list of whom to
scrape."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from prometheus_client.core import GaugeMetricFamily, Metric

from weightrelay.monitor.fleet import (
    PROMISES,
    WORKER_STATES,
    FleetStatus,
    NodeReport,
    WorkerReport,
    refusing_hosts,
)
from weightrelay.monitor.history import VersionRecord
from weightrelay.protocol.reports import ALARMED

_STATES = ("up", "unready", "unreachable")


def gauges(fleet_status: FleetStatus, history: Sequence[VersionRecord]) -> Iterator[Metric]:
    at_risk = {risk.promise for risk in fleet_status.risks}
    yield _gauge(
        "promise_at_risk",
        "1 where `weightrelay status` says so.",
        {(promise,): promise in at_risk for promise in PROMISES},
        "promise",
    )
    yield _gauge("nodes", "By their state.", _census(fleet_status), "role", "region", "state")
    expected: dict[tuple[str, ...], float | None] = {
        (region.name,): region.expected for region in fleet_status.regions
    }
    yield _gauge("expected_workers", "Of a region that is given a number.", expected, "region")
    yield _gauge("able_stores", "That could take a version.", {(): _able_stores(fleet_status)})
    refusing = {(it.region, it.replica) for it in refusing_hosts(fleet_status)}
    yield _gauge("replicas_refusing", "Of those that span hosts.", {(): len(refusing)})
    if fleet_status.head and fleet_status.head.version:
        yield from _of_head(fleet_status, fleet_status.head.version, fleet_status.head.hash)
    yield _gauge(
        "time_to_fleet_seconds",
        "Of the last version that every connected worker has served, unless it is stale.",
        {(): _time_to_fleet_s(fleet_status, history)},
    )


def targets(fleet_status: FleetStatus, role: str) -> list[dict[str, Any]]:
    """For `http_sd_configs`. A node that has gone silent stays, so that it is seen to be down,
    unless it is a worker that may be missing."""
    return [
        {
            "targets": [node.url.partition("//")[2]],
            "labels": {"role": role, "node": node.name, "region": node.region or ""},
        }
        for node in _nodes(fleet_status)[role]
        if node.url and _state(node) not in ("stopped", "excused")
    ]


def _of_head(fleet_status: FleetStatus, version: int, head_hash: str | None) -> Iterator[Metric]:
    yield _gauge("head_version", "The newest version.", {(): version})
    yield _gauge("head_age_seconds", "Since its commit.", {(): fleet_status.head_age_s})
    yield _gauge(
        "copies", "The fewest machines that hold any kept version.", {(): fleet_status.copies}
    )
    hashes = [
        worker.hash for worker in fleet_status.workers if worker.version == version and worker.hash
    ]
    yield _gauge(
        "mismatched_workers",
        "Workers that give the head's number with another hash.",
        {(): sum(each != head_hash for each in hashes) if head_hash else None},
    )
    yield _gauge(
        "lag_versions",
        "Of the region's last worker.",
        {(region.name,): region.lag_versions for region in fleet_status.regions},
        "region",
    )
    yield _gauge(
        "lag_seconds",
        "Since the commit of the oldest version that it lacks.",
        {(region.name,): region.lag_s for region in fleet_status.regions},
        "region",
    )


def _time_to_fleet_s(fleet_status: FleetStatus, history: Sequence[VersionRecord]) -> float | None:
    """A stale worker may never serve again, and must not hide how slow the others are."""
    stale = Counter(w.region for w in fleet_status.workers if w.state == "stale" and w.connected_s)
    for record in reversed(history):
        times_s = [region.time_s for region in record.regions if region.time_s is not None]
        if times_s and all(region.waiting <= stale[region.name] for region in record.regions):
            return max(times_s)
    return None


def _able_stores(fleet_status: FleetStatus) -> int:
    if any(member.reason == ALARMED for member in fleet_status.etcd):
        return 0
    able = (it for it in fleet_status.stores if it.state == "up" and not it.bucket_trouble)
    return len({store.machine for store in able})


def _census(fleet_status: FleetStatus) -> Counter[tuple[str, ...]]:
    """With zeros, so that a state's series ends in one and doesn't just stop."""
    census = Counter[tuple[str, ...]]()
    for role, nodes in _nodes(fleet_status).items():
        for node in nodes:
            for state in (*WORKER_STATES, "excused") if role == "worker" else _STATES:
                census[role, node.region or "", state] += _state(node) == state
    return census


def _state(node: NodeReport) -> str:
    """A state of their own keeps excused workers out of every alert that counts by state."""
    return "excused" if isinstance(node, WorkerReport) and node.is_excused else node.state


def _nodes(fleet_status: FleetStatus) -> dict[str, Sequence[NodeReport]]:
    return {
        "etcd": fleet_status.etcd,
        "store": fleet_status.stores,
        "relay": fleet_status.relays,
        "worker": fleet_status.workers,
    }


def _gauge(
    name: str, meaning: str, values: Mapping[tuple[str, ...], float | None], *labels: str
) -> Metric:
    """What isn't known has no sample."""
    family = GaugeMetricFamily(f"weightrelay_fleet_{name}", meaning, labels=labels)
    for key, value in values.items():
        if value is not None:
            family.add_metric(key, value)
    return family
