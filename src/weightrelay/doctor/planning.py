"""Predicts what a cluster needs, and its time-to-fleet, from the rates in `rates.py`. No I/O."""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import msgspec
import numpy as np

from weightrelay.config import Settings
from weightrelay.doctor import rates
from weightrelay.doctor.host import MODELS_ON_DISK
from weightrelay.worker.room import least_resident_bytes, least_shared_bytes

_GB = 10**9
_PROMISED_S = 30.0
_PIECE_BYTES = 128 << 20  # of the weights, in a usual delta's piece
_FED_BY_RELAYS = 3  # workers. The others get each piece from peers.
_LARGEST_TRIED_REGION = 300
_CHAINS_ON_DISK = 3  # keyframes, each with its deltas


@dataclass(frozen=True, kw_only=True)
class Case:
    size_bytes: int
    changed: float  # the share of the weights
    step_s: float
    link_bits_per_s: float
    round_trip_s: float
    nic_bits_per_s: float  # of relays and workers
    regions: int
    workers: int  # in each region
    worker_cores: int
    hosts_per_replica: int = 1
    trainer_hosts: int = 1
    trainer_cores: int = 16
    is_fp8: bool = False
    has_two_buffers: bool = False


class Machines(msgspec.Struct):
    role: str
    count: int
    cores: int
    memory_bytes: int  # beside the trainer's or the engine's own
    shared_memory_bytes: int = 0  # of that
    disk_bytes: int = 0


class Stage(msgspec.Struct):
    """One of the three that overlap: coding, the transfer and building."""

    name: str
    time_s: float  # by itself
    limit: str
    remedy: str


class Plan(msgspec.Struct):
    machines: list[Machines]
    delta_bytes: int
    keyframe_bytes: int
    stages: list[Stage]
    slowest: Stage
    time_to_fleet_s: float
    first_version_s: float
    joining_s: float
    warnings: list[str]


def plan(case: Case) -> Plan:
    delta_bytes, keyframe_bytes = _sizes_bytes(case)
    stages = _stages(case, delta_bytes)
    slowest = max(stages, key=lambda it: it.time_s)
    others_s = sum(it.time_s for it in stages) - slowest.time_s
    time_s = slowest.time_s + rates.UNHIDDEN_SHARE * others_s
    part_bytes = case.size_bytes / case.hosts_per_replica
    by_cores = _at(rates.BUILDING_GB_PER_S, case.worker_cores)
    joining_s = part_bytes / min(
        min(rates.JOINING_GB_PER_S, by_cores) * _GB, case.nic_bits_per_s / 8
    )
    crossing_s = rates.KEYFRAME_OVER_LINK * 8 * keyframe_bytes / case.link_bits_per_s
    # Dense deltas need more than the usual room: see "When disks fill" in docs/operations.md.
    chain_bytes = keyframe_bytes + Settings().keyframe_every * delta_bytes
    disk_bytes = max(MODELS_ON_DISK * case.size_bytes, _CHAINS_ON_DISK * chain_bytes)
    return Plan(
        _machines(case, disk_bytes),
        delta_bytes,
        keyframe_bytes,
        stages,
        slowest,
        time_to_fleet_s=time_s,
        first_version_s=max(crossing_s, joining_s),
        joining_s=joining_s,
        warnings=list(_warnings(case, time_s, slowest, disk_bytes)),
    )


def _sizes_bytes(case: Case) -> tuple[int, int]:
    """Returns a delta's and a keyframe's. FP8 weights are taken not to compress."""
    bits = rates.FP8_BITS_PER_CHANGE if case.is_fp8 else _at(rates.BITS_PER_CHANGE, case.changed)
    changes = case.changed * case.size_bytes / (1 if case.is_fp8 else 2)
    keyframe_bytes = round(case.size_bytes * (1 if case.is_fp8 else rates.KEYFRAME_SHARE))
    return min(round(changes * bits / 8), keyframe_bytes), keyframe_bytes


def _stages(case: Case, delta_bytes: int) -> list[Stage]:
    work_gb = case.size_bytes / _GB * _at(rates.SLOWDOWN, case.changed)
    coding_s = work_gb / case.trainer_hosts / _at(rates.CODING_GB_PER_S, case.trainer_cores)
    building_s = work_gb / case.hosts_per_replica / _at(rates.BUILDING_GB_PER_S, case.worker_cores)
    more_cores = "give them more cores, or " * (case.worker_cores < max(rates.BUILDING_GB_PER_S))
    bits, trips_s = 8 * delta_bytes, rates.LINK_ROUND_TRIPS * case.round_trip_s
    transfers = [
        (rates.LINK_COPIES * bits / case.link_bits_per_s, "the link", "get a faster one"),
        (rates.RELAY_COPIES * bits / case.nic_bits_per_s, "the relays' NICs", "get faster ones"),
        (
            rates.RELAY_S_PER_PIECE * case.size_bytes / _PIECE_BYTES,
            "a relay's work for each piece",
            "only faster cores help",
        ),
    ]
    transfer_s, limit, remedy = max(transfers)
    doublings = math.log2(max(case.workers / case.hosts_per_replica / _FED_BY_RELAYS, 1))
    transfer_s += trips_s + rates.SPREAD_S_PER_DOUBLING * doublings
    return [
        Stage("coding", coding_s, "the trainer's cores", "publish from more hosts"),
        Stage("transfer", transfer_s, limit, remedy),
        Stage("building", building_s, "the workers' cores", f"{more_cores}split each replica"),
    ]


def _machines(case: Case, disk_bytes: int) -> list[Machines]:
    is_single = not case.has_two_buffers
    part_bytes = case.size_bytes // case.hosts_per_replica
    return [
        Machines(
            "trainer",
            case.trainer_hosts,
            case.trainer_cores,
            case.size_bytes // case.trainer_hosts + _GB,
        ),
        Machines("store and etcd", 3, 8, 8 * _GB, disk_bytes=disk_bytes + 10 * _GB),
        Machines("relay", 2 * case.regions, 8, 8 * _GB, disk_bytes=disk_bytes + _GB),
        Machines(
            "worker",
            case.regions * case.workers,
            case.worker_cores,
            least_resident_bytes(part_bytes, is_single=is_single),
            least_shared_bytes(part_bytes, is_single=is_single),
        ),
    ]


def _warnings(case: Case, time_s: float, slowest: Stage, disk_bytes: int) -> Iterator[str]:
    settings = Settings()
    if slowest.time_s > case.step_s:
        yield f"A step is shorter than its {slowest.name}, so the fleet can't keep up."
    if time_s > _PROMISED_S:
        yield f"That misses the {_PROMISED_S:g} s that workers are promised."
    if case.step_s < settings.min_publish_interval_s:
        yield f"Commits are {settings.min_publish_interval_s:g} s apart, unless you lower lease_s."
    if disk_bytes > settings.disk_limit_bytes:
        yield "Raise disk_limit_bytes to the size of these disks."
    if case.size_bytes > rates.LARGEST_CHECKED_GB * _GB:
        yield f"Expect longer at this size: {rates.BEYOND_CHECKED}."
    if case.workers > _LARGEST_TRIED_REGION:
        yield f"No region of over {_LARGEST_TRIED_REGION} workers has been tried."


def _at(curve: Mapping[int, float] | Mapping[float, float], x: float) -> float:
    return float(np.interp(x, list(curve), list(curve.values())))
