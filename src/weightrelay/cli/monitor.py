from typing import Annotated

import msgspec
import typer

from weightrelay.cli.options import Config
from weightrelay.config import PORTS, load_cluster
from weightrelay.errors import BadConfig
from weightrelay.monitor.node import run_monitor
from weightrelay.net.service import run_node
from weightrelay.protocol.address import Address

DEFAULT_ADDRESS = f"localhost:{PORTS['monitor']}"


def run(
    config: Config,
    listen: Annotated[
        str | None,
        typer.Option(help=f"HOST:PORT. By default the file's `monitor`, or {DEFAULT_ADDRESS}."),
    ] = None,
) -> None:
    """Serve a read-only page that shows the fleet, and the fleet's metrics."""
    cluster = load_cluster(config)
    try:
        address = msgspec.convert(listen or cluster.monitor or DEFAULT_ADDRESS, Address)
    except msgspec.ValidationError:
        raise BadConfig(f"write --listen as HOST:PORT, unlike {listen!r}") from None
    run_node("monitor", run_monitor(cluster, address))
