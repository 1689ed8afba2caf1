from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Config, WeightsPath
from weightrelay.io.files.tensorfile import TensorFiles
from weightrelay.publisher import Publisher
from weightrelay.publisher.files import read_files


def run(
    path: WeightsPath,
    config: Config,
    step: Annotated[int | None, typer.Option(help="The trainer's step, as a label.")] = None,
    keyframe: Annotated[bool, typer.Option("--keyframe", help="Send all the weights.")] = False,
    files: Annotated[
        bool, typer.Option(help="Take along a folder's configuration and tokenizer.")
    ] = True,
) -> None:
    """Publish weights as the next version. This fences off any other publisher."""
    # Files are opened first, so that a bad one fences nobody.
    small_files = read_files(path) if files and path.is_dir() else None
    with TensorFiles(path) as weights, showing_progress(), Publisher(config) as publisher:
        version = publisher.publish(weights, step=step, files=small_files, keyframe=keyframe)
    kind = "keyframe" if version.keyframe else "delta"
    print(
        f"published version {version.number} {version.hash}:"
        f" a {kind} of {version.size_bytes:,} bytes for {version.raw_bytes:,}"
    )
