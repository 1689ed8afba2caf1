import asyncio
from typing import Annotated

import typer
from rich.table import Table

from weightrelay.cli.options import AsJson, Config
from weightrelay.cli.tables import UNKNOWN, seconds, show, show_json, size, table, warn_of
from weightrelay.config import load_cluster
from weightrelay.errors import Missing
from weightrelay.monitor.history import Story
from weightrelay.monitor.survey import history

_BAR_CELLS = 8


def run(
    version: Annotated[int, typer.Argument(min=1, help="As `weightrelay log` lists it.")],
    config: Config,
    as_json: AsJson = False,
) -> None:
    """Show where a version's seconds went, from `publish` to the last worker."""
    stories = asyncio.run(history(load_cluster(config), 1, version))
    if not stories or (story := stories[0]).version != version:
        raise Missing(f"no node remembers version {version}: `weightrelay log` lists those it can")
    if as_json:
        show_json(story)
    else:
        show(_title(story), _outcome(story), "", _stages(story), "", _regions(story))
        warn_of(story.unheard)


def _title(story: Story) -> str:
    if story.size_bytes is None:
        return f"version {story.version}: no store has the publisher's account of it"
    step = f" (step {story.step})" if story.step else ""
    changed = "a delta" if story.changed is None else f"{story.changed:.2%} changed"
    kind = "a keyframe" if story.keyframe else changed
    sizes = f"{size(story.size_bytes)} for {size(story.raw_bytes)}"
    return f"version {story.version}{step}: {kind}, {sizes}"


def _outcome(story: Story) -> str:
    if waiting := sum(region.waiting for region in story.regions):
        return f"still spreading, with {waiting} to go: `weightrelay status` says who, and why"
    if story.time_to_fleet_s is None:
        return "time-to-fleet unknown: no relay remembers a worker that was connected"
    return f"time-to-fleet {story.time_to_fleet_s:.3f} s; the last worker was {story.last_worker}"


def _stages(story: Story) -> Table:
    rows = table("stage", ">ended", ">added", "", "on", "which is")
    total_s = sum(stage.took_s for stage in story.stages) or 1.0
    for stage in story.stages:
        bar = "█" * round(_BAR_CELLS * stage.took_s / total_s)
        times = f"{stage.ended_s:.3f}", f"{stage.took_s:.3f}"
        rows.add_row(stage.name, *times, bar, stage.node, stage.detail)
    return rows


def _regions(story: Story) -> Table:
    rows = table("region", ">workers", ">reached", ">over the link", "last worker")
    for region in story.regions:
        copies = f" ({region.link_bytes / story.size_bytes:.2f}x)" if story.size_bytes else ""
        reached = f"{region.waiting} to go" if region.waiting else seconds(region.time_s)
        link, last = size(region.link_bytes) + copies, region.last_worker or UNKNOWN
        rows.add_row(region.name, str(region.workers), reached, link, last)
    return rows
