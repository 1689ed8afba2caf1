import asyncio
import time
from typing import Annotated

import typer

from weightrelay.cli.options import AsJson, Config
from weightrelay.cli.tables import UNKNOWN, at_least, seconds, show, show_json, size, table, warn_of
from weightrelay.config import load_cluster
from weightrelay.monitor.collector import history
from weightrelay.monitor.history import VersionRecord
from weightrelay.protocol.reports import HISTORY_VERSIONS


def run(
    config: Config,
    count: Annotated[
        int, typer.Option("--count", "-n", min=1, max=HISTORY_VERSIONS, help="How many versions.")
    ] = 20,
    as_json: AsJson = False,
) -> None:
    """List the last versions, newest first, with each one's size and time-to-fleet."""
    records = asyncio.run(history(load_cluster(config), count))[::-1]
    if as_json:
        show_json(records)
        return
    rows = table(">version", ">step", "published", ">changed", ">size", ">to fleet", ">workers", "")
    for record in records:
        rows.add_row(*_row(record))
    show(rows if records else "no version is remembered")
    warn_of([relay for record in records for relay in record.unheard])


def _row(record: VersionRecord) -> list[str]:
    at, served = record.published_at, sum(region.workers for region in record.regions)
    waiting = sum(region.waiting for region in record.regions)
    changed = UNKNOWN if record.changed is None else f"{record.changed:.2%}"
    return [
        str(record.version),
        record.step or UNKNOWN,
        time.strftime("%b %d %H:%M:%S", time.localtime(at)) if at else UNKNOWN,
        "keyframe" if record.keyframe else changed,
        size(record.size_bytes),
        "spreading" if waiting else at_least(seconds(record.time_to_fleet_s), record.unheard),
        at_least(f"{served} of {served + waiting}" if waiting else served, record.unheard),
        "kept" if record.is_kept else "",
    ]
