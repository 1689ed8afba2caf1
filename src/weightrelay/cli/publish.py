import asyncio
from dataclasses import replace
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Config, KnownHash, WeightsPath, Whole
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig
from weightrelay.files.deltafile import check_finished
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher import Publisher
from weightrelay.publisher.files import contents_of
from weightrelay.publisher.fp8.scheme import scheme_of
from weightrelay.publisher.previous import Options, check_without_fencing
from weightrelay.publisher.tensors import OnDisk


def run(
    path: WeightsPath,
    config: Config,
    step: Annotated[int | None, typer.Option(help="The trainer's step, as a label.")] = None,
    # publisher/previous.py explains --keyframe, --new-layout, --keep-files and --quantize, from
    # journal/keyframes.md, journal/mistakes.md and journal/fp8-quantizing.md.
    keyframe: Annotated[bool, typer.Option("--keyframe", help="Send all the weights.")] = False,
    files: Annotated[
        bool,
        typer.Option(help="Carry a folder's configuration and tokenizer, or else the last ones."),
    ] = True,
    new_layout: Annotated[
        bool, typer.Option("--new-layout", help="Let tensors go, or change shape or dtype.")
    ] = False,
    keep_files: Annotated[
        bool, typer.Option("--keep-files", help="Carry the last version's files in any case.")
    ] = False,
    quantize: Annotated[
        str | None,
        typer.Option(
            help="fp8_block makes the layers' projections block-scaled FP8. fp8_block_ue8m0 does so"
            " with scales that are powers of two, which Blackwell's DeepGEMM needs."
        ),
    ] = None,
    unquantized: Annotated[
        list[str] | None, typer.Option(help="A pattern of tensors that --quantize leaves alone.")
    ] = None,
    known_hash: KnownHash = None,
    whole: Whole = False,
    after_rollback: Annotated[
        int | None, typer.Option(help="Lift the hold of the rollback that printed this number.")
    ] = None,
) -> None:
    """Publish weights as the next version. This fences off any other publisher."""
    if keep_files and not files:
        raise BadConfig("give either --keep-files or --no-files, and not both")
    if unquantized and quantize is None:
        raise BadConfig("--unquantized makes exceptions to --quantize: give that too")
    # Files are opened and checked first, so that a bad one fences nobody.
    small_files = contents_of(path) if files and path.is_dir() and not keep_files else None
    forms: dict[str, str | None] = dict.fromkeys(unquantized or ())
    forms.setdefault("*", quantize)
    options = Options(
        files=small_files if files else {},
        keyframe=keyframe,
        new_layout=new_layout,
        keep_files=keep_files,
        scheme=scheme_of(forms),
    )
    with TensorFiles(path, whole=whole) as weights, showing_progress():
        check_finished(weights, known_hash)
        options = replace(options, on_disk=weights)
        asyncio.run(check_without_fencing(load_cluster(config), OnDisk(weights), options))
        with Publisher(config, after_rollback=after_rollback) as publisher:
            version = publisher.publish(
                weights,
                step=step,
                files=options.files,
                keyframe=keyframe,
                new_layout=new_layout,
                keep_files=keep_files,
                quantize=forms,
            )
    kind = "keyframe" if version.keyframe else "delta"
    first = version.number - version.repeats
    repeated = f", first as version {first} and then repeated" if version.repeats else ""
    print(
        f"published version {version.number} {version.hash}:"
        f" a {kind} of {version.size_bytes:,} bytes for {version.raw_bytes:,}{repeated}"
    )
