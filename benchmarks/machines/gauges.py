"""What a node has spent, by the kernel's count wherever the kernel has one."""

import contextlib
import re
import socket
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.machines.records import Counted, append
from benchmarks.process import memory_status, process_cpu_s
from weightrelay.config import Cluster, Node, split_address
from weightrelay.errors import Unavailable
from weightrelay.machine.probe import Probe
from weightrelay.net.keyring import Keyring, Role

_HEADER_BYTES = 52  # IPv4, and TCP with timestamps
_METRICS = {
    "sent_bytes": ("weightrelay_sent_bytes_total", {}),
    "link_bytes": ("weightrelay_link_bytes_total", {"kind": "version"}),
    "keyframe_bytes": ("weightrelay_link_bytes_total", {"kind": "keyframe"}),
    "relay_requests": ("weightrelay_requests_total", {"caller": "relay"}),
    "worker_requests": ("weightrelay_requests_total", {"caller": "worker"}),
}


class Traffic(NamedTuple):
    received_bytes: Counter[str]  # by peer
    wire_bytes: Counter[str]  # both ways, with headers


class Connections:
    """This machine's, or one process's. One that closes takes with it what it carried since the
    last look."""

    def __init__(self, pid: int | None = None) -> None:
        self._pid = pid
        self._counts: dict[tuple[str, str], Counter[str]] = {}

    def since_last_look(self) -> Traffic:
        traffic, counts = Traffic(Counter(), Counter()), {}
        for line in self._lines():
            own, peer = line.split()[3:5]
            found = re.findall(r"\b(bytes_sent|bytes_received|segs_in|segs_out):(\d+)", line)
            counts[own, peer] = Counter({name: int(count) for name, count in found})
            new = counts[own, peer] - self._counts.get((own, peer), Counter())
            headers_bytes = _HEADER_BYTES * (new["segs_in"] + new["segs_out"])
            traffic.received_bytes[peer] += new["bytes_received"]
            traffic.wire_bytes[peer] += new["bytes_received"] + new["bytes_sent"] + headers_bytes
        self._counts = counts
        return traffic

    def _lines(self) -> list[str]:
        lines = subprocess.check_output(["ss", "-tineHO4"], text=True).splitlines()
        if self._pid is None:
            return lines
        inodes = set()
        for descriptor in Path(f"/proc/{self._pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                inodes.add(f"ino:{descriptor.readlink().name.removeprefix('socket:[')[:-1]}")
        return [line for line in lines if not inodes.isdisjoint(line.split())]


def resolved(address: str) -> str:
    host, port = split_address(address)
    return f"{socket.gethostbyname(host)}:{port}"


def process_totals(pid: int) -> dict[str, float]:
    """Memory is the peak so far, shared memory included."""
    return {"cpu_s": process_cpu_s(pid), "memory_bytes": memory_status(pid).get("VmHWM", 0)}


def count_forever(cluster: Cluster, name: str, pid: int, record: Path) -> None:
    """A name that the configuration doesn't list, such as etcd's, has only its process counted."""
    nodes: list[Node] = [*cluster.stores, *cluster.relays]
    node = next((node for node in nodes if node.name == name), None)
    role = Role.STORE if node in cluster.stores else Role.RELAY
    probe = node and Probe(node.address, Keyring(cluster, Role.OPERATOR).client_context(role))
    stores = [resolved(store.address) for store in cluster.stores]
    connections, wire_bytes = Connections(), 0
    while True:
        totals = process_totals(pid)
        if node in cluster.relays:
            wire_bytes += sum(map(connections.since_last_look().wire_bytes.__getitem__, stores))
            totals["wire_bytes"] = wire_bytes
        with contextlib.suppress(Unavailable):
            totals |= _metrics(probe.ask("/metrics").decode()) if probe else {}
            append(record, Counted(name, time.time(), totals))
        time.sleep(1)


def _metrics(text: str) -> dict[str, float]:
    samples = [s for family in text_string_to_metric_families(text) for s in family.samples]
    return {
        key: sum(s.value for s in samples if (s.name, s.labels) == series)
        for key, series in _METRICS.items()
    }
