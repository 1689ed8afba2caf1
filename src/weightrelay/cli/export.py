import asyncio
import contextlib
from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Config
from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig
from weightrelay.machine.folders import read_machine
from weightrelay.net.keyring import Keyring
from weightrelay.storage.export import AT_STORES, IN_REGION, export, export_branch


def run(
    config: Config,
    output: Annotated[Path, typer.Option("-o", "--output", help="The safetensors file to write.")],
    version: Annotated[int | None, typer.Option(help="By default, the head.")] = None,
    folder: Annotated[
        bool, typer.Option("--folder", help="Write a Hugging Face folder, with the small files.")
    ] = False,
    region: Annotated[
        str | None, typer.Option(help="Read from this region's relays, with a worker's keys.")
    ] = None,
    branch: Annotated[
        str | None, typer.Option(help="Read a branch that is set aside, from the stores.")
    ] = None,
) -> None:
    """Write a published version to a file, or to a folder."""
    cluster = load_cluster(config)
    region = _choose_region(cluster, config.parent, region)
    if branch and region:
        raise BadConfig("only the stores have a branch: use an operator's keys, without --region")
    with showing_progress():
        manifest = asyncio.run(
            export_branch(cluster, branch, version, output, as_folder=folder)
            if branch
            else export(cluster, version, output, as_folder=folder, region=region)
        )
    print(f"exported version {manifest.version} {manifest.hash} to {output}")
    if manifest.layout.files and not folder:
        print(f"with --folder you also get {', '.join(manifest.layout.files)}")


def _choose_region(cluster: Cluster, folder: Path, given: str | None) -> str | None:
    """None is for the stores, which a worker's keys don't open."""
    if not given and Keyring.any_of(cluster, *AT_STORES, *IN_REGION).role in AT_STORES:
        return None
    regions = list(dict.fromkeys(relay.region for relay in cluster.relays))
    region = given or (regions[0] if len(regions) == 1 else None)
    with contextlib.suppress(BadConfig):  # It need not be a machine's folder.
        region = region or read_machine(folder).region
    if region not in regions:
        raise BadConfig(f"give --region with one that has relays ({', '.join(regions)})")
    return region
