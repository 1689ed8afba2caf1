import asyncio
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Config
from weightrelay.config import load_cluster
from weightrelay.operations.restore import restore


def run(
    config: Config,
    # Gets the fleet going when too few stores remember the log (a gain that was not measured). It
    # is off since it may drop published versions. Turn it on only once the missing disks are known
    # to be gone for good. See journal/bugs/l4-empty-witness.md.
    accept_loss: Annotated[
        bool,
        typer.Option("--accept-loss", help="Go on even if published versions may have been lost."),
    ] = False,
) -> None:
    """Rebuild the version log from the stores, after etcd has lost it or gone back in time."""
    with showing_progress():
        manifest = asyncio.run(restore(load_cluster(config), accept_loss=accept_loss))
    source = manifest.labels["restored_from"]
    print(f"restored version {source} as version {manifest.version} {manifest.hash}")
