"""The names and addresses of a cluster on one machine."""

from collections.abc import Mapping, Sequence
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from weightrelay.config import (
    PORTS,
    Cluster,
    RegionNode,
    RegionNodeT,
    Security,
    Settings,
    StoreNode,
    WorkerNode,
)
from weightrelay.errors import BadConfig
from weightrelay.local.network import Host, Placement, Role
from weightrelay.machine.etcd import Member
from weightrelay.weights.parts import MAX_PARTS

REGIONS = ("us", "eu", "ap", "sa", "af", "me")
ETCD_MEMBERS = 3
STORES = 3
RELAYS_PER_REGION = 2
MONITOR = "monitor"
BUCKET = "bucket"
# Below the range that the kernel hands to outgoing connections, so that none of those can take
# the port of a node while it restarts.
_NODE_PORTS = range(21_000, 32_768)


def plan_hosts(
    regions: int,
    workers: int,
    relays: int = RELAYS_PER_REGION,
    monitor: bool = False,
    bucket: bool = False,
    hosts_per_replica: int = 1,
) -> list[Host]:
    """The trainer's region comes first, so its ports stay the same when the fleet is resized."""
    if not 1 <= hosts_per_replica <= MAX_PARTS:
        raise BadConfig(f"ask for between 1 and {MAX_PARTS} hosts in each replica")
    workers *= hosts_per_replica
    most = len(_NODE_PORTS) - 2 * ETCD_MEMBERS - STORES
    if regions < 0 or workers < 0 or regions * (relays + workers) > most:
        raise BadConfig(f"ask for between 0 and {most} relays and workers in all")
    hosts = [Host("trainer", "trainer")]
    hosts += [Host(f"etcd-{n + 1}", "etcd") for n in range(ETCD_MEMBERS)]
    hosts += [Host(f"store-{n + 1}", "store") for n in range(STORES)]
    hosts += [Host(MONITOR, "monitor")] if monitor else []
    hosts += [Host(BUCKET, "bucket")] if bucket else []
    for index in range(regions):
        region = REGIONS[index] if index < len(REGIONS) else f"region{index + 1}"
        hosts += [Host(f"{region}-relay-{n + 1}", "relay", region) for n in range(relays)]
        hosts += [_worker(region, n, hosts_per_replica) for n in range(workers)]
    return hosts


def _worker(region: str, index: int, hosts_per_replica: int) -> Host:
    name, (replica, stage) = f"{region}-worker-{index + 1}", divmod(index, hosts_per_replica)
    if hosts_per_replica == 1:
        return Host(name, "worker", region)
    part = f"{stage + 1}/{hosts_per_replica}"
    return Host(name, "worker", region, f"{region}-replica-{replica + 1}", part)


def plan_cluster(
    name: str,
    hosts: Sequence[Host],
    placements: Mapping[str, Placement],
    settings: Settings,
    folder: Path,
    tls: bool,
) -> tuple[Cluster, list[Member]]:
    ports = count(_NODE_PORTS.start)

    def address(host: Host) -> str:
        return f"{placements[host.name].ip}:{next(ports)}"

    def having(role: Role) -> list[Host]:
        return [host for host in hosts if host.role == role]

    def region_nodes(kind: type[RegionNodeT], role: Role) -> list[RegionNodeT]:
        return [
            kind(name=host.name, address=address(host), region=str(host.region))
            for host in having(role)
        ]

    keys_dir = folder / "keys" if tls else None
    members = [
        Member(host.name, address(host), address(host), folder / "data" / host.name, keys_dir)
        for host in having("etcd")
    ]
    cluster = Cluster(
        cluster=name,
        etcd=[member.address for member in members],
        settings=settings,
        security=Security(keys_dir="keys" if tls else None),
        stores=[
            StoreNode(name=host.name, address=address(host), machine=host.name)
            for host in having("store")
        ],
        relays=region_nodes(RegionNode, "relay"),
        workers=[
            replace(node, replica=host.replica, part=host.part)
            for node, host in zip(region_nodes(WorkerNode, "worker"), having("worker"), strict=True)
        ],
        monitor=f"{placements[MONITOR].ip}:{PORTS['monitor']}" if having("monitor") else None,
    )
    return cluster, members
