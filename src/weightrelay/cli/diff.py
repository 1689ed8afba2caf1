from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import KnownHash, Threads, WeightsPath, Whole
from weightrelay.files import deltafile


def run(
    base: WeightsPath,
    new: Annotated[Path, typer.Argument(help="The later weights, likewise.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="The delta file to write.")],
    threads: Threads = None,
    new_hash: KnownHash = None,
    whole: Whole = False,
) -> None:
    """Write the delta that turns BASE into NEW."""
    with showing_progress():
        deltafile.diff(base, new, output, threads, new_hash, whole=whole)
    print(f"{output}: {output.stat().st_size:,} bytes")
