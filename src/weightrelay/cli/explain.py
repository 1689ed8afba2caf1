import asyncio
from typing import Annotated

import typer
from rich.table import Table

from weightrelay.cli.options import AsJson, Config
from weightrelay.cli.tables import UNKNOWN, at_least, seconds, show, show_json, size, table, warn_of
from weightrelay.config import load_cluster
from weightrelay.errors import Missing
from weightrelay.monitor.collector import history
from weightrelay.monitor.history import VersionRecord

_BAR_CELLS = 8


def run(
    version: Annotated[int, typer.Argument(min=1, help="As `weightrelay log` lists it.")],
    config: Config,
    as_json: AsJson = False,
) -> None:
    """Show where a version's seconds went, from `publish` to the last worker."""
    records = asyncio.run(history(load_cluster(config), 1, version))
    if not records or (record := records[0]).version != version:
        raise Missing(f"no node remembers version {version}: `weightrelay log` lists those it can")
    if as_json:
        show_json(record)
    else:
        show(_title(record), _outcome(record), "", _stages(record), "", _regions(record))
        warn_of(record.unheard)


def _title(record: VersionRecord) -> str:
    if record.size_bytes is None:
        return f"version {record.version}: no store has the publisher's account of it"
    step = f" (step {record.step})" if record.step else ""
    changed = "a delta" if record.changed is None else f"{record.changed:.2%} changed"
    kind = "a keyframe" if record.keyframe else changed
    sizes = f"{size(record.size_bytes)} for {size(record.raw_bytes)}"
    return f"version {record.version}{step}: {kind}, {sizes}"


def _outcome(record: VersionRecord) -> str:
    if waiting := sum(region.waiting for region in record.regions):
        return f"still spreading, with {waiting} to go: `weightrelay status` says who, and why"
    if record.time_to_fleet_s is None:
        return "time-to-fleet unknown: no relay remembers a worker that was connected"
    time = at_least(f"{record.time_to_fleet_s:.3f} s", record.unheard)
    return f"time-to-fleet {time}; the last worker was {record.last_worker}"


def _stages(record: VersionRecord) -> Table:
    rows = table("stage", ">ended", ">added", "", "on", "which is")
    total_s = sum(stage.took_s for stage in record.stages) or 1.0
    for stage in record.stages:
        bar = "█" * round(_BAR_CELLS * stage.took_s / total_s)
        times = f"{stage.ended_s:.3f}", f"{stage.took_s:.3f}"
        rows.add_row(stage.name, *times, bar, stage.node, stage.detail)
    return rows


def _regions(record: VersionRecord) -> Table:
    rows = table("region", ">workers", ">reached", ">over the link", "last worker")
    for region in record.regions:
        copies = f" ({region.link_bytes / record.size_bytes:.2f}x)" if record.size_bytes else ""
        reached = f"{region.waiting} to go" if region.waiting else seconds(region.time_s)
        link, last = size(region.link_bytes) + copies, region.last_worker or UNKNOWN
        rows.add_row(region.name, str(region.workers), reached, link, last)
    return rows
