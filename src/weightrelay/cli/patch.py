from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.io.files import deltafile


def run(
    base: Annotated[Path, typer.Argument(help="A safetensors file or a Hugging Face folder.")],
    delta: Annotated[Path, typer.Argument(help="A file that `diff` wrote.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="The safetensors file to write.")],
    threads: Annotated[int | None, typer.Option(min=1, help="Default: the cores, to 16.")] = None,
) -> None:
    """Apply DELTA to BASE, checking the hashes of both the base and the result."""
    with showing_progress():
        made = deltafile.patch(base, delta, output, threads)
    print(f"{output}: {made}")
