"""One node is frozen, killed or destroyed while a version is on its way, and brought back later.

The moment is chosen by the bytes that the kernel has counted on NICs, and the victim is the first
of its role to have moved enough. Each strike records how far the version had got, so a result shows
by itself whether the fault came in mid-transfer.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Literal, Self

from benchmarks.fleet.gauges import nic_bytes, read_log
from weightrelay.errors import Unavailable
from weightrelay.local.launcher import LocalCluster

POLL_S = 0.002

Moment = Literal["upload", "serving", "relaying", "commit", "quorum", "building"]
Way = Literal["kill", "freeze", "destroy"]

# Which of the watched node's counters, and the share of a delta at which to strike.
TRIGGERS: dict[Moment, tuple[Literal["received", "sent"], float]] = {
    "upload": ("received", 0.4),  # a store, from the trainer
    "serving": ("sent", 0.2),  # a store, to relays
    "relaying": ("received", 0.3),  # a relay
    "commit": ("received", 0.9),  # A store is watched, and etcd's leader is struck.
    "quorum": ("received", 0.9),  # The same, and a follower is struck.
    "building": ("received", 0.4),  # a worker
}


@dataclass(frozen=True)
class Fault:
    moment: Moment
    way: Way


FAULTS = [Fault(moment, way) for moment in TRIGGERS for way in ("freeze", "kill")]


@dataclass(frozen=True)
class Strike:
    fault: Fault
    victim: str
    at: float
    moved_bytes: int  # through the watched NIC, from the start of the publish until just after
    committed: bool  # whether a follower in etcd had the version just after


class Ambush:
    """Waits, on a thread of its own, for the moment of one fault."""

    def __init__(self, cluster: LocalCluster, fault: Fault, version: int, delta_bytes: int) -> None:
        self._cluster = cluster
        self._fault = fault
        self._version = version
        self._counter, share = TRIGGERS[fault.moment]
        self._trigger_bytes = share * delta_bytes
        leader, follower, *_, self._follower = _leader_and_followers(cluster)
        self._watched = _watched(cluster, fault)
        # Which store feeds a relay, and which relay is ahead, is theirs to choose.
        self.suspects = {"commit": [leader], "quorum": [follower]}.get(fault.moment, self._watched)
        self._stopping = threading.Event()

    def __enter__(self) -> Self:
        self._before_bytes = {name: self._nic_bytes(name) for name in self._watched}
        self._thread = ThreadPoolExecutor(1, "ambush")
        self._running = self._thread.submit(self._strike)
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._thread.shutdown()

    def result(self) -> Strike:
        return self._running.result()

    def _strike(self) -> Strike:
        while self._moved_bytes(busiest := self._busiest()) < self._trigger_bytes:
            if self._stopping.wait(POLL_S):
                raise Unavailable(f"no node moved enough bytes to set off {self._fault}")
        victim = busiest if busiest in self.suspects else self.suspects[0]
        # The counters go with the process, so one that is to be killed is read while it is stopped.
        at = time.monotonic()
        self._cluster.pause(victim)
        moved_bytes = self._moved_bytes(busiest)
        if self._fault.way == "kill":
            self._cluster.kill(victim)
        elif self._fault.way == "destroy":
            self._cluster.wipe(victim)
        committed = read_log(self._cluster, self._follower).version >= self._version
        return Strike(self._fault, victim, at, moved_bytes, committed)

    def _busiest(self) -> str:
        return max(self._watched, key=self._moved_bytes)

    def _moved_bytes(self, name: str) -> int:
        return self._nic_bytes(name) - self._before_bytes[name]

    def _nic_bytes(self, name: str) -> int:
        return nic_bytes(self._cluster, name, self._counter)


def has_caught_up(cluster: LocalCluster, name: str, version: int) -> bool:
    """By the node's own word. The versions that follow test it."""
    host = cluster.hosts[name]
    peers = [n for n, h in cluster.hosts.items() if (h.role, h.region) == (host.role, host.region)]
    measure = {"etcd": "raftIndex", "relay": "disk_bytes"}.get(host.role)
    try:
        if measure is None:
            return bool(cluster.status(name)["version"] >= version)
        most = max(int(cluster.status(peer)[measure]) for peer in peers)
        return int(cluster.status(name)[measure]) >= most
    except Unavailable:
        return False


def _watched(cluster: LocalCluster, fault: Fault) -> list[str]:
    """Relays and workers are taken from the last region, which has the longest link."""
    config = cluster.cluster
    if fault.moment == "relaying":
        return [relay.name for relay in config.relays_of(cluster.regions[-1])]
    if fault.moment == "building":
        return [config.workers[-1].name]
    return [store.name for store in config.stores]


def _leader_and_followers(cluster: LocalCluster) -> list[str]:
    def follows(name: str) -> bool:
        status = cluster.status(name)
        return bool(status["leader"] != status["header"]["member_id"])

    members = sorted((n for n in cluster.names if cluster.hosts[n].role == "etcd"), key=follows)
    if follows(members[0]):
        raise Unavailable("etcd has no leader, though no fault has been made")
    return members
