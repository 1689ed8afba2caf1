from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from weightrelay.config import (
    PORTS,
    Cluster,
    RegionNode,
    RegionNodeT,
    Security,
    StoreNode,
    WorkerNode,
    parse_cluster,
)
from weightrelay.errors import BadConfig
from weightrelay.net.authority import Authority


def run(
    folder: Annotated[Path, typer.Option("--dir", help="For cluster.toml and keys/.")],
    name: Annotated[str, typer.Option(help="A name that no other cluster has had.")],
    etcd: Annotated[list[str], typer.Option(help="HOST[:PORT]. Give three.")],
    store: Annotated[list[str], typer.Option(help="HOST[:PORT]. Give three.")],
    relay: Annotated[list[str], typer.Option(help="REGION=HOST[:PORT]. Two for each region.")],
    worker: Annotated[list[str] | None, typer.Option(help="REGION=HOST[:PORT].")] = None,
    monitor: Annotated[str | None, typer.Option(help="HOST[:PORT], for the page.")] = None,
) -> None:
    """Write the configuration and the keys for a cluster on real machines."""
    path = folder / "cluster.toml"
    if path.exists():
        raise BadConfig(f"{path} exists: edit it, or choose another folder")
    text = Cluster(
        cluster=name,
        etcd=[_address("etcd", host) for host in etcd],
        security=Security(keys_dir="keys"),
        stores=[
            StoreNode(name=f"store-{number}", address=_address("store", host))
            for number, host in enumerate(store, 1)
        ],
        relays=_in_regions(RegionNode, "relay", relay),
        workers=_in_regions(WorkerNode, "worker", worker or []),
        monitor=monitor and _address("monitor", monitor),
    ).to_toml()
    Authority(parse_cluster(text, path)).create()
    path.write_text(text)
    print(f"wrote {path} and {folder / 'keys'}")
    print("give each machine cluster.toml, keys/trust and keys/ROLE; keep keys/authority offline")


def _address(role: str, host: str) -> str:
    return host if host.rpartition(":")[2].isdigit() else f"{host}:{PORTS[role]}"


def _in_regions(kind: type[RegionNodeT], role: str, arguments: list[str]) -> list[RegionNodeT]:
    nodes, counts = [], Counter[str]()
    for argument in arguments:
        region, _, host = argument.partition("=")
        if not host:
            raise BadConfig(f"write --{role} {argument} with its region: REGION=HOST")
        counts[region] += 1
        name = f"{region}-{role}-{counts[region]}"
        nodes.append(kind(name=name, region=region, address=_address(role, host)))
    return nodes
