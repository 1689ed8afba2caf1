import asyncio
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.table import Table

from weightrelay.cli.options import Config
from weightrelay.config import load_cluster
from weightrelay.errors import Unavailable
from weightrelay.io.survey import survey
from weightrelay.protocol.fleet import Survey


def run(
    config: Config,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Show the head, and the version and state of every node."""
    found = asyncio.run(survey(load_cluster(config)))
    if as_json:
        print(msgspec.json.format(msgspec.json.encode(found)).decode())
    else:
        _show(found)
    if found.log_error:
        raise Unavailable(found.log_error)


def _show(found: Survey) -> None:
    if found.head:
        print(f"head: version {found.head.version} {found.head.hash or '(nothing published)'}")
    table = Table("node", "region", "version", "state", "reason", box=None, pad_edge=False)
    for node in [*found.stores, *found.relays, *found.workers]:
        table.add_row(node.name, node.region, str(node.version), node.state, node.reason)
    Console(markup=False).print(table)
