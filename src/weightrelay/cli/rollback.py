import asyncio
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Config
from weightrelay.config import load_cluster
from weightrelay.operations.rollback import roll_back
from weightrelay.protocol.committing import hold_advice
from weightrelay.runtime.threads import core_count


def run(
    version: Annotated[int, typer.Argument(help="The last good one. It must still be kept.")],
    config: Config,
    threads: Annotated[
        int | None,
        typer.Option(min=1, help="Each takes about 0.3 GB. By default, one for each core."),
    ] = None,
) -> None:
    """Publish an earlier version's weights and files again. This stops all other publishing."""
    threads = threads or core_count()
    with showing_progress():
        manifest, hold = asyncio.run(roll_back(load_cluster(config), version, threads))
    print(
        f"published version {version} again as version {manifest.version} {manifest.hash}:"
        f" a delta of {manifest.size_bytes:,} bytes"
    )
    print(f"no trainer can publish now, nor after a restart: {hold_advice(hold)}")
