import asyncio
from typing import Annotated

import typer

from weightrelay.cli.options import Config
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig
from weightrelay.monitor.forgetting import forget


def run(
    config: Config,
    names: Annotated[list[str] | None, typer.Argument(help="As `status` shows them.")] = None,
    unreachable: Annotated[
        bool, typer.Option("--unreachable", help="Every unlisted worker that doesn't answer.")
    ] = False,
) -> None:
    """Stop reporting workers that have gone without a goodbye. One that comes back joins again."""
    if bool(names) == unreachable:
        raise BadConfig("give either the workers' names or --unreachable")
    forgotten = asyncio.run(forget(load_cluster(config), names))
    print(f"forgot {', '.join(forgotten) or 'no worker'}")
