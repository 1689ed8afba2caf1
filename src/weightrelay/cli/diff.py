from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.io.files import deltafile


def run(
    base: Annotated[Path, typer.Argument(help="A safetensors file or a Hugging Face folder.")],
    new: Annotated[Path, typer.Argument(help="The later weights, likewise.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="The delta file to write.")],
    threads: Annotated[int | None, typer.Option(min=1, help="Default: the cores, to 16.")] = None,
) -> None:
    """Write the delta that turns BASE into NEW."""
    with showing_progress():
        deltafile.diff(base, new, output, threads)
    print(f"{output}: {output.stat().st_size:,} bytes")
