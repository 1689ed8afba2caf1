import asyncio
from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Config
from weightrelay.config import load_cluster
from weightrelay.storage.export import export


def run(
    config: Config,
    output: Annotated[Path, typer.Option("-o", "--output", help="The safetensors file to write.")],
    version: Annotated[int | None, typer.Option(help="By default, the head.")] = None,
    folder: Annotated[
        bool, typer.Option("--folder", help="Write a Hugging Face folder, with the small files.")
    ] = False,
) -> None:
    """Write a published version to a file, or to a folder."""
    with showing_progress():
        manifest = asyncio.run(export(load_cluster(config), version, output, as_folder=folder))
    print(f"exported version {manifest.version} {manifest.hash} to {output}")
    if manifest.layout.files and not folder:
        print(f"with --folder you also get {', '.join(manifest.layout.files)}")
