from pathlib import Path
from typing import Annotated, Any

import typer

from weightrelay.cli import worker
from weightrelay.config import Cluster
from weightrelay.errors import BadConfig
from weightrelay.machine.announcing import say_failed
from weightrelay.machine.data import (
    RUNNING,
    check_outside,
    claim_default_root,
    in_home,
    load_for_machine,
)
from weightrelay.machine.folders import CONFIG, Machine, read_machine
from weightrelay.machine.locks import locked
from weightrelay.machine.processes import Processes
from weightrelay.machine.roles import check_ports, servers, workers
from weightrelay.machine.supervisor import Hopeless, Role, Supervisor
from weightrelay.runtime.host import is_on_network
from weightrelay.runtime.logging import logger, start_logging
from weightrelay.runtime.writing import make_folder
from weightrelay.worker.unlisted import find_worker

PARSING = {"allow_extra_args": True, "ignore_unknown_options": True}


def run(
    context: typer.Context,
    folder: Annotated[Path, typer.Argument(help="This machine's, from `weightrelay init`.")],
    data_root: Annotated[
        Path | None,
        typer.Option(
            help="Holds a folder for each role.", show_default="~/.local/state/weightrelay/CLUSTER"
        ),
    ] = None,
) -> None:
    """Run all of this machine's roles, and restart what dies.

    A workers' folder may be followed by any options of `weightrelay worker`.
    """
    if str(folder).startswith("-"):
        raise BadConfig(f"give the folder first, and {folder} after it")
    machine, config = read_machine(folder), (folder / CONFIG).absolute()
    cluster = load_for_machine(config, data_root)
    is_default = not data_root and Path(cluster.data_root) == in_home(cluster)
    start_logging("run")
    if machine.region:
        options = _worker_options(config, machine.region, context.args)
        roles = workers(cluster, config, machine.region, context.args, options)
    elif context.args:
        raise BadConfig(
            f"{folder} has no worker, and takes only --data-root: not {context.args[0]}"
        )
    else:
        roles = servers(cluster, config, str(machine.host))
    try:
        _supervise(roles, cluster, machine, folder, is_default)
    except BadConfig as error:
        for role in roles if machine.region and not options.get("version") else ():
            part = {option: options[option] for option in ("replica", "part", "tensors")}
            node = find_worker(cluster, role.name, machine.region, options["address"], **part)
            say_failed(cluster, node, None if isinstance(error, Hopeless) else str(error))
        raise


def _supervise(
    roles: list[Role], cluster: Cluster, machine: Machine, folder: Path, is_default: bool
) -> None:
    root = Path(cluster.data_root)
    names = {role.name for role in roles}
    nodes = (it for it in (*cluster.stores, *cluster.relays, *cluster.workers) if it.name in names)
    own_dirs = [cluster.data_dir(node) for node in nodes if node.data_dir]
    check_outside(folder, own_dirs if is_default else [root, *own_dirs])
    name = machine.host or roles[0].name
    # A worker of one version may have the live worker's name, but never its address.
    lock = root / RUNNING / (machine.host or roles[0].addresses[0])
    try:
        if is_default:
            claim_default_root(cluster)
        make_folder(lock)
    except OSError as error:
        raise BadConfig(f"can't use {root}: {error.strerror}; give another --data-root") from None
    if machine.host and is_default and is_on_network(root):
        raise BadConfig(f"{root} is on a shared file system: give a local disk as --data-root")
    second = ", or give a second worker its own --name and --address" * bool(machine.region)
    with (
        locked(lock, f"`weightrelay run` is running {name} already: stop it{second}") as lock_fd,
        Processes(None, [], lock_fd) as processes,
    ):
        check_ports(roles)
        for member in (role for role in roles if role.kind == "etcd"):
            make_folder(root / member.name, 0o700)  # Stores look for it, to leave it room.
        logger.info("running %s, with data in %s", ", ".join(it.name for it in roles), root)
        Supervisor(roles, processes).run()


def _worker_options(config: Path, region: str, words: list[str]) -> dict[str, Any]:
    """As the worker will read them, so that a mistake in them is refused here, and once."""
    app = typer.Typer(add_completion=False)
    app.command()(worker.run)
    given = [f"--config={config}", f"--region={region}", *words]
    options = typer.main.get_command(app).make_context("weightrelay worker", given).params
    if (Path(options["config"]), options["region"]) != (config, region):
        raise BadConfig(f"leave out --config and --region: this folder is for workers of {region}")
    return options
