import secrets
import shlex
import sys
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from weightrelay.cli.worker import engine_option, engine_path
from weightrelay.config import (
    PORTS,
    Cluster,
    EngineSettings,
    RegionNode,
    RegionNodeT,
    Security,
    StoreNode,
    WorkerNode,
    addresses_of,
    is_loopback,
    load_cluster,
    parse_cluster,
    split_address,
)
from weightrelay.errors import BadConfig
from weightrelay.machine.folders import CONFIG, MACHINES, write_folders
from weightrelay.net.authority import Authority

Hosts = list[str] | None


def run(
    folder: Annotated[Path, typer.Option("--dir", help="For cluster.toml, keys/ and machines/.")],
    name: Annotated[str | None, typer.Option(help="A name that no other cluster has had.")] = None,
    etcd: Annotated[Hosts, typer.Option(help="HOST[:PORT]. Give three.")] = None,
    store: Annotated[Hosts, typer.Option(help="HOST[:PORT]. Give three.")] = None,
    relay: Annotated[Hosts, typer.Option(help="REGION=HOST[:PORT]. Two for each region.")] = None,
    worker: Annotated[Hosts, typer.Option(help="REGION=HOST[:PORT]. None need be listed.")] = None,
    monitor: Annotated[str | None, typer.Option(help="HOST[:PORT], for the page.")] = None,
    failure_domain: Annotated[
        list[str] | None,
        typer.Option(
            help="For each --store, in order: its physical host, rack or zone.",
            show_default="it asks",
        ),
    ] = None,
    # config.py explains `engine` and `own_etcd`.
    engine: Annotated[
        str | None, typer.Option(help="vllm, sglang, transformers, standin or module:function.")
    ] = None,
    engine_option: Annotated[
        list[str] | None, typer.Option(help="KEY=VALUE, like url=http://127.0.0.1:8000.")
    ] = None,
    own_etcd: Annotated[
        bool, typer.Option("--own-etcd", help="You run the members, so `run` starts none.")
    ] = False,
    port_offset: Annotated[
        int, typer.Option(min=0, help="Add this to each default port, for a second cluster.")
    ] = 0,
    # It lets a whole cluster run on one machine. It is off because one failure could then lose a
    # published version. Turn it on only to try things out. See journal/one-command.md.
    trial: Annotated[
        bool, typer.Option("--trial", help="Count stores under one kernel as separate machines.")
    ] = False,
    update: Annotated[
        bool, typer.Option("--update", help="Only bring an edited cluster.toml to the folders.")
    ] = False,
) -> None:
    """Write a real cluster's configuration and keys, and a folder for each of its machines."""
    path = folder.expanduser() / CONFIG
    if update:
        settings = (failure_domain, monitor, engine, engine_option, own_etcd, port_offset, trial)
        if any((name, etcd, store, relay, worker, *settings)):
            raise BadConfig(f"--update takes only --dir: make the change in {path}")
        if engine_settings := (cluster := load_cluster(path)).engine:
            engine_path(engine_settings.kind)
        Authority(cluster).name_new_hosts()
        Authority(cluster).key_listed_replicas()
        _write_folders(path)
        print(
            "Running nodes follow new stores, relays and etcd. For the rest, restart them in turn."
        )
        return
    if path.exists():
        raise BadConfig(f"{path} exists: edit it and give only --update, or choose another folder")
    if not (name and etcd and store and relay):
        given = {"--name": name, "--etcd": etcd, "--store": store, "--relay": relay}
        raise BadConfig(f"give {' and '.join(flag for flag in given if not given[flag])} too")
    ports = {role: port + port_offset for role, port in PORTS.items()}
    cluster = Cluster(
        cluster=name,
        id=secrets.token_hex(8),
        etcd=_addresses(etcd, (PORTS if own_etcd else ports)["etcd"]),
        own_etcd=own_etcd,
        worker_port=ports["worker"],
        security=Security(keys_dir="keys"),
        engine=_engine(engine, engine_option or []),
        stores=[
            StoreNode(name=f"store-{n}", address=address, machine=f"trial-{n}" if trial else None)
            for n, address in enumerate(_addresses(store, ports["store"]), 1)
        ],
        relays=_in_regions(RegionNode, "relay", relay, ports["relay"]),
        workers=_in_regions(WorkerNode, "worker", worker or [], ports["worker"]),
        monitor=_address(monitor, ports["monitor"]) if monitor else None,
    )
    parse_cluster(cluster.to_toml(), path)  # Any mistake is refused before the questions.
    if failure_domain or _may_be_apart(cluster.stores):
        cluster = replace(cluster, stores=_in_domains(cluster.stores, failure_domain))
    text = cluster.to_toml()
    Authority(parse_cluster(text, path)).create()
    path.write_text(text)
    _write_folders(path)
    print(f"Keep {path.parent} to yourself: keys/authority in it can make any key.")
    for domain, count in Counter(store.failure_domain for store in cluster.stores).items():
        if count > 1:
            print(f"{count} stores in {domain} count as one copy, so publishing needs the other.")


def _may_be_apart(stores: list[StoreNode]) -> bool:
    """Tells whether to ask for failure domains. A trial and loopback are known to be one host."""
    return not all(it.machine or is_loopback(split_address(it.address)[0]) for it in stores)


def _in_domains(stores: list[StoreNode], given: list[str] | None) -> list[StoreNode]:
    """Gives each store its failure domain. There is no default, since a virtual machine can't
    see which others share its hypervisor."""
    example = ",".join(f"rack-{number}" for number, _ in enumerate(stores, 1))
    if given:
        domains = _items(given)
    elif sys.stdin and sys.stdin.isatty():
        print(
            "Stores that can fail together count as one copy. Name each store's physical host, or"
            " else its rack or zone.\nVirtual machines that may share a hypervisor get one name."
        )
        hosts = (split_address(store.address)[0] for store in stores)
        domains = [typer.prompt(f"The failure domain of {host}").strip() for host in hosts]
    else:
        raise BadConfig(
            f"name each store's physical host, rack or zone, as in --failure-domain {example}:"
            " virtual machines that may share a hypervisor get one name, and count as one copy"
        )
    if len(domains) != len(stores):
        raise BadConfig(f"give one failure domain for each store, as in --failure-domain {example}")
    return [replace(store, domain=domain) for store, domain in zip(stores, domains, strict=True)]


def _write_folders(config: Path) -> None:
    folders = write_folders(config)
    print("Copy each folder to its machine, and run its command there, in any order:")
    for folder in folders:
        path = config.parent / MACHINES / folder.name
        command = f"weightrelay run {shlex.quote(str(path))}"
        if folder.machine.host:
            place = f"{folder.machine.host} ({', '.join(folder.roles)})"
        elif folder.replica:
            place = f"the hosts of {folder.replica}"
        elif folder.machine.region:
            place = f"every worker in {folder.machine.region}"
        elif folder.name == "trainer":
            place, command = "the trainer", f'weightrelay.Publisher("{path / CONFIG}")'
        else:
            place = "the operator"
            command = f"weightrelay status --config {shlex.quote(str(path / CONFIG))}"
        print(f"  {place + ':':<30} {command}")


def _engine(kind: str | None, options: list[str]) -> EngineSettings | None:
    if not kind:
        if options:
            raise BadConfig("--engine-option goes with --engine, such as --engine vllm")
        return None
    engine_path(kind)
    return EngineSettings(kind=kind, options=dict(map(engine_option, options)))


def _items(arguments: list[str]) -> list[str]:
    return [item for argument in arguments for item in argument.replace(",", " ").split()]


def _addresses(arguments: list[str], port: int) -> list[str]:
    return _distinct([_address(host, port) for host in _items(arguments)])


def _distinct(addresses: list[str]) -> list[str]:
    for address, count in Counter(addresses).items():
        if count > 1:
            raise BadConfig(f"the address {address} is given {count} times: give it once")
    return addresses


def _address(host: str, port: int) -> str:
    if "/" in host or "=" in host:
        raise BadConfig(f"write the address {host} as HOST or HOST:PORT")
    return host if host.rpartition(":")[2].isdigit() else f"{host}:{port}"


def _in_regions(
    kind: type[RegionNodeT], role: str, arguments: list[str], port: int
) -> list[RegionNodeT]:
    nodes, counts = [], Counter[str]()
    for argument in arguments:
        region, _, hosts = map(str.strip, argument.partition("="))
        if not hosts:
            raise BadConfig(f"write --{role} {argument} with its region: REGION=HOST")
        for address in _addresses([hosts], port):
            counts[region] += 1
            name = f"{region}-{role}-{counts[region]}"
            nodes.append(kind(name=name, region=region, address=address))
    _distinct(addresses_of(nodes))
    return nodes
