from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.io.files import deltafile


def run(
    path: Annotated[Path, typer.Argument(help="A safetensors file or a Hugging Face folder.")],
    threads: Annotated[int | None, typer.Option(min=1, help="Default: the cores, to 16.")] = None,
) -> None:
    """Print the hash of some weights. It doesn't depend on how they are laid out in files."""
    with showing_progress():
        found = deltafile.hash_files(path, threads)
    print(found)
