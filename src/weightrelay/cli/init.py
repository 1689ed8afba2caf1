import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import Annotated

import typer

from weightrelay.config import (
    PORTS,
    STORES_PER_GROUP,
    Cluster,
    RegionNode,
    RegionNodeT,
    Security,
    StoreNode,
    WorkerNode,
    parse_cluster,
    split_address,
)
from weightrelay.errors import BadConfig
from weightrelay.net.authority import Authority

_PORT_STEP = 10  # between a machine's nodes of one role, so that the roles' ports never meet


def run(
    folder: Annotated[Path, typer.Option("--dir", help="For cluster.toml and keys/.")],
    name: Annotated[str, typer.Option(help="A name that no other cluster has had.")],
    etcd: Annotated[list[str], typer.Option(help="HOST[:PORT]. Give three.")],
    store: Annotated[list[str], typer.Option(help="HOST[:PORT]. Each three form a group.")],
    relay: Annotated[list[str], typer.Option(help="REGION=HOST[:PORT]. Two or more a region.")],
    worker: Annotated[list[str] | None, typer.Option(help="REGION=HOST[:PORT].")] = None,
    monitor: Annotated[str | None, typer.Option(help="HOST[:PORT], for the page.")] = None,
    stores_per_machine: Annotated[
        int, typer.Option(min=1, help="On each --store, with ports 10 apart.")
    ] = 1,
    relays_per_machine: Annotated[
        int, typer.Option(min=1, help="On each --relay, with ports 10 apart.")
    ] = 1,
) -> None:
    """Write the configuration and the keys for a cluster on real machines."""
    path = folder / "cluster.toml"
    if path.exists():
        raise BadConfig(f"{path} exists: edit it, or choose another folder")
    text = Cluster(
        cluster=name,
        etcd=[_address("etcd", host) for host in etcd],
        security=Security(keys_dir="keys"),
        stores=_stores(store, stores_per_machine),
        relays=_in_regions(RegionNode, "relay", relay, relays_per_machine),
        workers=_in_regions(WorkerNode, "worker", worker or []),
        monitor=monitor and _address("monitor", monitor),
    ).to_toml()
    Authority(parse_cluster(text, path)).create()
    path.write_text(text)
    print(f"wrote {path} and {folder / 'keys'}")
    print("give each machine cluster.toml, keys/trust and keys/ROLE; keep keys/authority offline")
    for role, count in ("store", stores_per_machine), ("relay", relays_per_machine):
        if count > 1:
            print(f"start a machine's {role}s with `weightrelay {role} --machine HOST`")


def _address(role: str, host: str) -> str:
    return host if re.search(r":[0-9]+\Z", host) else f"{host}:{PORTS[role]}"


def _addresses(role: str, host: str, count: int) -> list[str]:
    machine, _, port = _address(role, host).rpartition(":")
    return [f"{machine}:{int(port) + n * _PORT_STEP}" for n in range(count)]


def _stores(hosts: list[str], per_machine: int) -> list[StoreNode]:
    addresses = [address for host in hosts for address in _addresses("store", host, per_machine)]
    is_one_group = per_machine == 1 and len(addresses) < 2 * STORES_PER_GROUP
    groups = [addresses] if is_one_group else _deal(addresses)
    places = [(group, address) for group, its in enumerate(groups) for address in its]
    return [
        StoreNode(name=f"store-{number}", address=address, group=group)
        for number, (group, address) in enumerate(places, 1)
    ]


def _deal(addresses: list[str]) -> list[list[str]]:
    """Each group takes the machines with the most stores left, so that none is left with two."""
    if len(addresses) % STORES_PER_GROUP:
        raise BadConfig(
            f"that makes {len(addresses)} stores, and they come in groups of {STORES_PER_GROUP}:"
            " change the number of machines, or --stores-per-machine"
        )
    left = defaultdict[str, list[str]](list)
    for address in addresses:
        left[split_address(address)[0]].append(address)
    count = len(addresses) // STORES_PER_GROUP
    for machine, its in left.items():
        if len(its) > count:
            raise BadConfig(
                f"{machine} has over a third of the stores, so two of one group would be on it:"
                " add machines"
            )
    groups = []
    for _ in range(count):
        fullest = sorted(left.values(), key=len, reverse=True)[:STORES_PER_GROUP]
        groups.append([its.pop(0) for its in fullest])
    return groups


def _in_regions(
    kind: type[RegionNodeT], role: str, arguments: list[str], per_machine: int = 1
) -> list[RegionNodeT]:
    nodes, counts = [], Counter[str]()
    for argument in arguments:
        region, _, host = argument.partition("=")
        if not host:
            raise BadConfig(f"write --{role} {argument} with its region: REGION=HOST")
        for address in _addresses(role, host, per_machine):
            counts[region] += 1
            name = f"{region}-{role}-{counts[region]}"
            nodes.append(kind(name=name, region=region, address=address))
    return nodes
