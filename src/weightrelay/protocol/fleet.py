"""How the fleet stands, as a survey finds it, and which promises that puts at risk.

These records are the JSON of `weightrelay status`. Their text comes from nodes that may lie: it is
bounded and printable, and has yet to be escaped.
"""

from collections.abc import Iterator
from typing import Literal

import msgspec

PROMISED_S = 30.0  # for a connected worker to serve a version,
JOINING_S = 90.0  # and for one that has just started, or come back
COPIES = 2

# `stopped` has said goodbye. Nobody has heard of an `unknown` one, and it wasn't asked.
WORKER_STATES = ("serving", "starting", "stale", "draining", "stopped", "unreachable", "unknown")
# Guarantees 1, 5 and 6 of docs/guarantees.md, and that versions can be published at all.
Promise = Literal["safe", "fresh", "timely", "publishable"]
PROMISES: tuple[Promise, ...] = ("safe", "fresh", "timely", "publishable")


class HeadReport(msgspec.Struct):
    version: int
    hash: str | None


class NodeReport(msgspec.Struct, kw_only=True):
    name: str
    region: str | None = None
    url: str = ""
    version: int = 0  # what a worker serves, a store holds whole, or a relay has heard of
    hash: str | None = None
    state: str = "up"  # or unready or unreachable, unless it is a worker
    reason: str | None = None


class StoreReport(NodeReport, kw_only=True):
    machine: str = ""
    oldest: int = 0  # It holds every version from this to `version`.
    disk_bytes: int = 0


class RelayReport(NodeReport, kw_only=True):
    workers: int = 0  # that are asking it for the head
    disk_bytes: int = 0


class WorkerReport(NodeReport, kw_only=True):
    """`reason` is why it refuses, or else what keeps it from the head, or else what was slowest."""

    staging: bool = False  # It is building a version that has not been committed yet.
    lag_versions: int = 0
    lag_s: float = 0.0  # since the commit of the oldest version that it lacks
    took_s: float | None = None  # from the commit of its version until it served it
    # For how long it has been in its state, if that is starting, or else connected and serving.
    connected_s: float | None = None


class RegionReport(msgspec.Struct, kw_only=True):
    name: str
    workers: int = 0  # but for those that have stopped
    serving: int = 0
    at_head: int = 0
    # Of the worker that is furthest behind, among those that are heard from and have a version.
    lag_versions: int = 0
    lag_s: float = 0.0
    link_bytes_per_s: float = 0.0  # of pieces and manifests, over the last three minutes
    head_link_bytes: int = 0  # what the head has cost the link


class Risk(msgspec.Struct, frozen=True):
    promise: Promise
    detail: str


class Survey(msgspec.Struct, kw_only=True):
    head: HeadReport | None = None  # With `log_error`, only the last that any node has seen.
    head_age_s: float | None = None  # since its commit
    floor: int = 0  # the oldest version that is kept
    log_error: str | None = None
    copies: int = 0  # The fewest machines that hold any one version that is kept.
    risks: list[Risk] = []
    regions: list[RegionReport] = []
    etcd: list[NodeReport] = []
    stores: list[StoreReport] = []
    relays: list[RelayReport] = []
    workers: list[WorkerReport] = []


def risks(survey: Survey) -> list[Risk]:
    """Empty for a healthy fleet, also while a version spreads and while workers start."""
    return list(_risks(survey))


def _risks(survey: Survey) -> Iterator[Risk]:
    if survey.log_error:
        yield Risk("publishable", survey.log_error)
