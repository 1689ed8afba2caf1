"""How `store` and `relay` run one node, or all of a machine's."""

import sys
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from typing import Annotated, Any

import typer

from weightrelay.config import Cluster, Node, find_node, load_cluster, split_address
from weightrelay.errors import BadConfig
from weightrelay.net.service import run_node
from weightrelay.runtime.logging import start_logging
from weightrelay.runtime.supervisor import supervise

Names = Annotated[
    list[str] | None,
    typer.Option("--name", help="This node's name in the configuration. Repeat it for several."),
]
Machine = Annotated[
    str | None, typer.Option(help="Run all that the configuration puts on this host.")
]


def run_nodes(
    role: str,
    main: Callable[[Cluster, str], Coroutine[Any, Any, None]],
    config: Path,
    data_root: Path | None,
    names: list[str] | None,
    machine: str | None,
) -> None:
    cluster = load_cluster(config, data_root)
    chosen = _choose(list(cluster.stores if role == "store" else cluster.relays), names, machine)
    if len(chosen) == 1:
        run_node(chosen[0], main(cluster, chosen[0]))
        return
    command = [sys.executable, "-m", "weightrelay", role, f"--config={config}"]
    command += [f"--data-root={data_root}"] if data_root else []
    start_logging("supervisor")
    supervise({name: [*command, f"--name={name}"] for name in chosen})


def _choose(nodes: list[Node], names: Sequence[str] | None, machine: str | None) -> list[str]:
    if bool(names) == bool(machine):
        raise BadConfig("say which nodes to run: give either --name or --machine")
    if names:
        return [find_node(nodes, name).name for name in dict.fromkeys(names)]
    here = [it for it in nodes if machine in (it.failure_domain, split_address(it.address)[0])]
    if not here:
        known = ", ".join(list(dict.fromkeys(node.failure_domain for node in nodes))[:6])
        raise BadConfig(f"no node of that role is on {machine!r}: use a machine like {known}")
    return [node.name for node in here]
