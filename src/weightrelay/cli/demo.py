from typing import Annotated

import typer

from weightrelay.local.demo import Setup, play
from weightrelay.machine.signals import interruptible
from weightrelay.runtime.units import parse_size


def run(
    size: Annotated[str, typer.Option(help="Of the model.")] = "50MB",
    changed: Annotated[float, typer.Option(help="The share of elements a step changes.")] = 0.03,
    link_mbit: Annotated[float, typer.Option(help="Each region's link, in Mbit/s.")] = 40.0,
    regions: Annotated[int, typer.Option(min=1)] = 3,
    workers: Annotated[int, typer.Option(min=1, help="In each region.")] = 2,
    step: Annotated[
        float, typer.Option(min=0.5, max=60, help="The least seconds between versions.")
    ] = 2.0,
) -> None:
    """Watch a small cluster carry versions over slow links while parts of it fail."""
    with interruptible():
        play(Setup(parse_size(size), changed, link_mbit * 1e6, regions, workers, step))
