from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Threads, WeightsPath, Whole
from weightrelay.files import deltafile


def run(
    base: WeightsPath,
    delta: Annotated[Path, typer.Argument(help="A file that `diff` wrote.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="The safetensors file to write.")],
    threads: Threads = None,
    whole: Whole = False,
) -> None:
    """Apply DELTA to BASE, checking the hashes of both the base and the result."""
    with showing_progress():
        made = deltafile.patch(base, delta, output, threads, whole=whole)
    print(f"{output}: {made}")
