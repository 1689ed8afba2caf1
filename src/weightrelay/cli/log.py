import asyncio
import time
from typing import Annotated

import typer

from weightrelay.cli.options import AsJson, Config
from weightrelay.cli.tables import UNKNOWN, seconds, show, show_json, size, table, warn_of
from weightrelay.config import load_cluster
from weightrelay.monitor.history import Story
from weightrelay.monitor.survey import history
from weightrelay.protocol.reports import HISTORY_VERSIONS


def run(
    config: Config,
    count: Annotated[
        int, typer.Option("--count", "-n", min=1, max=HISTORY_VERSIONS, help="How many versions.")
    ] = 20,
    as_json: AsJson = False,
) -> None:
    """List the last versions, newest first, with each one's size and time-to-fleet."""
    stories = asyncio.run(history(load_cluster(config), count))[::-1]
    if as_json:
        show_json(stories)
        return
    rows = table(">version", ">step", "published", ">changed", ">size", ">to fleet", ">workers")
    for story in stories:
        rows.add_row(*_row(story))
    show(rows if stories else "no version is remembered")
    warn_of(stories[0].unheard if stories else [])


def _row(story: Story) -> list[str]:
    at, served = story.published_at, sum(region.workers for region in story.regions)
    waiting = sum(region.waiting for region in story.regions)
    changed = UNKNOWN if story.changed is None else f"{story.changed:.2%}"
    return [
        str(story.version),
        story.step or UNKNOWN,
        time.strftime("%b %d %H:%M:%S", time.localtime(at)) if at else UNKNOWN,
        "keyframe" if story.keyframe else changed,
        size(story.size_bytes),
        "spreading" if waiting else seconds(story.time_to_fleet_s),
        f"{served} of {served + waiting}" if waiting else str(served),
    ]
