from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.errors import BadConfig
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision
from weightrelay.runtime import progress
from weightrelay.runtime.units import parse_size
from weightrelay.runtime.writing import output_file, write_at
from weightrelay.weights.header import encode_header


def run(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="Gets v000.safetensors and on.")],
    size: Annotated[str, typer.Option(help="In BF16. Needs 2.5 times the memory.")] = "2.8GB",
    versions: Annotated[int, typer.Option(min=1, help="How many files to write.")] = 5,
    changed: Annotated[float, typer.Option(help="The share that a step changes in BF16.")] = 0.03,
    precision: Annotated[
        Precision,
        typer.Option(help="mixed has FP32 norms and routers. fp8 adds FP8 matrices with scales."),
    ] = Precision.MIXED,
    concentrated_every: Annotated[
        int, typer.Option(min=0, metavar="N", help="Each Nth step changes only a few tensors.")
    ] = 0,
    dense_every: Annotated[
        int, typer.Option(min=0, metavar="N", help="Each Nth step changes 80% of the elements.")
    ] = 0,
    seed: Annotated[int, typer.Option(help="The same seed gives the same files.")] = 1,
    threads: Annotated[int | None, typer.Option(min=1, show_default="the cores, up to 8")] = None,
) -> None:
    """Write versions of a synthetic model that change as they do in RL training."""
    digits = max(3, len(str(versions - 1)))
    paths = [folder / f"v{number:0{digits}}.safetensors" for number in range(versions)]
    # Whoever replays the folder would take what is left of a longer run for part of this one.
    if leftovers := set(folder.glob("v[0-9][0-9][0-9]*.safetensors")) - set(paths):
        raise BadConfig(
            f"{min(leftovers)} is from another run: empty the folder, or name a new one"
        )
    if folder.exists() and not folder.is_dir():
        raise BadConfig(f"{folder} is not a folder: name one")

    with showing_progress():
        synth = Synth(
            parse_size(size),
            changed,
            seed,
            threads,
            precision=precision,
            concentrated_every=concentrated_every,
            dense_every=dense_every,
        )
        folder.mkdir(parents=True, exist_ok=True)
        _write(synth, paths[0])
    typer.echo(f"{paths[0]}  {synth.layout.size_bytes:,} bytes in {len(synth.tensors)} tensors")
    for path in paths[1:]:
        with showing_progress():
            share = synth.step()
            _write(synth, path)
        typer.echo(f"{path}  {share:.2%} changed")


def _write(synth: Synth, path: Path) -> None:
    header = encode_header(synth.layout)
    stage = progress.begin("writing", synth.data.size)
    with output_file(path) as fd:
        write_at(fd, header, 0)
        for tensor in synth.tensors.values():
            write_at(fd, tensor.reshape(-1).view("u1").data, len(header) + stage.done_bytes)
            stage.done_bytes += tensor.nbytes
