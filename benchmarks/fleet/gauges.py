"""Readings of a running cluster: the kernel's counters, and a few that only the nodes can give."""

import base64
import re
import subprocess
import time
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Literal

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.fleet.usage import Usage
from weightrelay.errors import BadConfig
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.log.record import decode_state
from weightrelay.protocol.log import LogState


@dataclass(frozen=True)
class Counters:
    """Totals that only grow. One reading less another gives what was spent between them."""

    time_s: float
    # The kernel's, with every header.
    down_bytes: dict[str, float]  # by region
    up_bytes: dict[str, float]
    nic_sent_bytes: dict[str, float]  # by relay, where NICs are the kernel's
    cpu_s: dict[str, float]  # by process
    # The nodes' own, since TLS hides what the bytes are.
    served_bytes: dict[str, float]  # by relay: pieces and manifests
    keyframe_bytes: dict[str, float]  # by relay: compacted keyframes that it brought over the link
    delta_bytes: dict[str, float]  # by relay: all else that it brought over the link
    link_requests: dict[str, float]  # by store, from all regions

    def __sub__(self, before: "Counters") -> "Counters":
        def spent(name: str) -> dict[str, float]:
            old, new = getattr(before, name), getattr(self, name)
            # One that has fallen belongs to a node that has started again.
            return {key: n - old[key] if n >= old[key] else n for key, n in new.items()}

        tables = {field.name: spent(field.name) for field in fields(self)[1:]}
        return Counters(self.time_s - before.time_s, **tables)

    def link_bytes(self, region: str) -> float:
        return self.down_bytes[region] + self.up_bytes[region]


def read_counters(cluster: LocalCluster, usage: Usage) -> Counters:
    network, config = cluster.network, cluster.cluster
    stores = {node.name: Metrics(cluster, node.name) for node in config.stores}
    relays = {node.name: Metrics(cluster, node.name) for node in config.relays}
    links = {region: network.link_bytes(region) for region in cluster.regions}
    return Counters(
        time.monotonic(),
        {region: link.down for region, link in links.items()},
        {region: link.up for region, link in links.items()},
        {name: network.inside(name).sent_bytes("nic") for name in relays}
        if isinstance(network, Namespaces)
        else {},
        usage.cpu_s(),
        {name: metrics.total("sent_bytes") for name, metrics in relays.items()},
        {name: metrics.total("link_bytes", "keyframe") for name, metrics in relays.items()},
        {name: metrics.total("link_bytes", "version") for name, metrics in relays.items()},
        {name: metrics.total("requests", "relay", "worker") for name, metrics in stores.items()},
    )


class Metrics:
    def __init__(self, cluster: LocalCluster, name: str) -> None:
        families = text_string_to_metric_families(cluster.probe(name).ask("/metrics").decode())
        self._samples = [sample for family in families for sample in family.samples]

    def total(self, counter: str, *labels: str) -> float:
        """Of the samples with any of these labels, or of all."""
        return sum(
            sample.value
            for sample in self._samples
            if sample.name.removesuffix("_total") == f"weightrelay_{counter}"
            and (not labels or set(labels) & set(sample.labels.values()))
        )


def read_log(cluster: LocalCluster, member: str = "etcd-1") -> LogState:
    """A serializable read, which needs no leader."""
    key = f"/weightrelay/{cluster.cluster.cluster}/state"
    query = {"key": base64.b64encode(key.encode()).decode(), "serializable": True}
    [pair] = cluster.probe(member).ask_json("/v3/kv/range", query)["kvs"]
    return decode_state(base64.b64decode(pair["value"]))


def nic_bytes(cluster: LocalCluster, name: str, counter: Literal["received", "sent"]) -> int:
    """Quick enough to poll. It is read through the node's process, so that must be there."""
    devices = Path(f"/proc/{cluster.pid(name)}/net/dev").read_text()
    return int(devices.partition(" nic:")[2].split()[0 if counter == "received" else 8])


def bytes_sent_to(cluster: LocalCluster, name: str) -> dict[str, int]:
    """By receiver, what a node's open connections have delivered."""
    with kernel_network(cluster).inside(name).entered():
        listing = subprocess.check_output(["ss", "-tinHO"], text=True)
    names = {placement.ip: host for host, placement in cluster.placements.items()}
    sent = dict.fromkeys(cluster.hosts, 0)
    for ip, count in re.findall(r":[0-9]+ +([0-9.]+):[0-9]+ .*bytes_acked:([0-9]+)", listing):
        if ip in names:
            sent[names[ip]] += int(count)
    return sent


def kernel_network(cluster: LocalCluster) -> Namespaces:
    if not isinstance(cluster.network, Namespaces):
        raise BadConfig("this scenario needs root and iproute2, to give each node a NIC")
    return cluster.network
