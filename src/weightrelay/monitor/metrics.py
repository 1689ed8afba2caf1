"""The survey as Prometheus wants it: gauges for the whole fleet, and a list of whom to scrape."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from prometheus_client.core import GaugeMetricFamily, Metric

from weightrelay.monitor.fleet import PROMISES, WORKER_STATES, NodeReport, Survey
from weightrelay.monitor.history import Story

_STATES = ("up", "unready", "unreachable")


def gauges(survey: Survey, history: Sequence[Story]) -> Iterator[Metric]:
    at_risk = {risk.promise for risk in survey.risks}
    yield _gauge(
        "promise_at_risk",
        "1 where `weightrelay status` says so.",
        {(promise,): promise in at_risk for promise in PROMISES},
        "promise",
    )
    yield _gauge("nodes", "By their state.", _census(survey), "role", "region", "state")
    if survey.head and survey.head.version:
        yield from _of_head(survey, survey.head.version, survey.head.hash)
    done = [story.time_to_fleet_s for story in history if story.time_to_fleet_s is not None]
    yield _gauge(
        "time_to_fleet_seconds",
        "Of the last version that every connected worker has served.",
        {(): done[-1] if done else None},
    )


def targets(survey: Survey, role: str) -> list[dict[str, Any]]:
    """For `http_sd_configs`. A node that has gone silent stays, so that it is seen to be down."""
    return [
        {
            "targets": [node.url.partition("//")[2]],
            "labels": {"role": role, "node": node.name, "region": node.region or ""},
        }
        for node in _nodes(survey)[role]
        if node.url and node.state != "stopped"
    ]


def _of_head(survey: Survey, version: int, head_hash: str | None) -> Iterator[Metric]:
    yield _gauge("head_version", "The newest version.", {(): version})
    yield _gauge("head_age_seconds", "Since its commit.", {(): survey.head_age_s})
    yield _gauge("copies", "The fewest machines that hold any kept version.", {(): survey.copies})
    hashes = [worker.hash for worker in survey.workers if worker.version == version and worker.hash]
    yield _gauge(
        "mismatched_workers",
        "Workers that give the head's number with another hash.",
        {(): sum(each != head_hash for each in hashes) if head_hash else None},
    )
    yield _gauge(
        "lag_versions",
        "Of the region's last worker.",
        {(region.name,): region.lag_versions for region in survey.regions},
        "region",
    )
    yield _gauge(
        "lag_seconds",
        "Since the commit of the oldest version that it lacks.",
        {(region.name,): region.lag_s for region in survey.regions},
        "region",
    )


def _census(survey: Survey) -> Counter[tuple[str, ...]]:
    """With zeros, so that a state's series ends in one and doesn't just stop."""
    census = Counter[tuple[str, ...]]()
    for role, nodes in _nodes(survey).items():
        for node in nodes:
            for state in WORKER_STATES if role == "worker" else _STATES:
                census[role, node.region or "", state] += node.state == state
    return census


def _nodes(survey: Survey) -> dict[str, Sequence[NodeReport]]:
    return {
        "etcd": survey.etcd,
        "store": survey.stores,
        "relay": survey.relays,
        "worker": survey.workers,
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
