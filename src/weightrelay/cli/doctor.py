import contextlib
from collections import Counter
from collections.abc import Sequence
from enum import StrEnum
from typing import Annotated

import typer
import uvloop

from weightrelay.cli.options import (
    Config,
    DataRoot,
    LayerPart,
    OwnAddress,
    OwnName,
    Region,
    Replica,
    TensorPattern,
)
from weightrelay.cli.worker import find_engine
from weightrelay.config import Node, find_node, load_cluster
from weightrelay.doctor.checks import Doctor
from weightrelay.errors import BadConfig
from weightrelay.machine.data import load_for_machine
from weightrelay.machine.folders import Machine, host_of, read_machine
from weightrelay.net.keyring import Role
from weightrelay.runtime.units import parse_size
from weightrelay.worker.unlisted import default_name, find_worker

_COLOURS = {"ok": "green", "warn": "yellow", "fail": "red"}


class HostRole(StrEnum):
    WORKER = "worker"
    RELAY = "relay"
    STORE = "store"
    TRAINER = "trainer"


def run(
    config: Config,
    role: Annotated[HostRole, typer.Argument(help="What this host is to run.")] = HostRole.WORKER,
    name: OwnName = None,
    region: Region = None,
    address: OwnAddress = None,
    data_root: DataRoot = None,
    replica: Replica = None,
    part: LayerPart = None,
    tensors: TensorPattern = None,
    size: Annotated[
        str | None, typer.Option(help="The model's, like 140GB.", show_default="the head's")
    ] = None,
) -> None:
    """Check this host before it joins. Run it as the node's user, with the node's own flags."""
    machine = Machine()
    with contextlib.suppress(BadConfig):  # It need not be a machine's folder.
        machine = read_machine(config.parent)
    cluster = (load_cluster if machine == Machine() else load_for_machine)(config, data_root)
    region = region or machine.region
    node: Node | None = None
    match role:
        case HostRole.WORKER:
            node = find_worker(
                cluster, name, region, address, replica=replica, part=part, tensors=tensors
            )
        case HostRole.RELAY:
            node = find_node(cluster.relays, name or _name_on(machine, cluster.relays))
        case HostRole.STORE:
            node = find_node(cluster.stores, name or _name_on(machine, cluster.stores))
    doctor = Doctor(cluster, Role(role), node, parse_size(size or "0"), find_engine)
    verdicts = uvloop.run(_report(doctor))
    fitness = "not fit" if verdicts["fail"] else "fit"
    typer.echo(f"{fitness} to be a {role}: {verdicts['fail']} failed, {verdicts['warn']} warned")
    raise typer.Exit(1 if verdicts["fail"] else 0)


def _name_on(machine: Machine, nodes: Sequence[Node]) -> str:
    here = [node.name for node in nodes if host_of(node.address) == machine.host]
    return here[0] if len(here) == 1 else default_name()


async def _report(doctor: Doctor) -> Counter[str]:
    verdicts = Counter[str]()
    async for finding in doctor.examine():
        verdict = typer.style(f"{finding.verdict:<4}", _COLOURS[finding.verdict], bold=True)
        typer.echo(f"{verdict}  {finding.subject:<14} {finding.text}")
        if finding.advice:
            typer.echo(f"{'':<20} -> {finding.advice}")
        verdicts[finding.verdict] += 1
    return verdicts
