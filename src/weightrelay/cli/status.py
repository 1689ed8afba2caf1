import asyncio
import contextlib
import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Annotated

import typer
from rich.console import Group, RenderableType
from rich.live import Live
from rich.table import Table
from rich.text import Text

from weightrelay.cli.options import AsJson, Config
from weightrelay.cli.tables import UNKNOWN, console, seconds, show, show_json, size, table
from weightrelay.config import Cluster, load_cluster
from weightrelay.monitor.collector import open_collector, read_fleet_status
from weightrelay.monitor.fleet import (
    DiskReport,
    FleetStatus,
    NodeReport,
    RegionReport,
    WorkerReport,
)
from weightrelay.protocol.committing import hold_advice

_WATCH_S = 1.0
_MOST_GROUPS = 6
_SLOWEST = 3
_SLOW_S = 2.0  # Reports are a second or so old.
_NODE_COLUMNS = ("node", "state", ">version", "reason")
_WORST_FIRST = ("stale", "unreachable", "serving", "starting", "unknown", "draining", "stopped")


def run(
    config: Config,
    as_json: AsJson = False,
    watch: Annotated[bool, typer.Option("--watch", help="Look again every second.")] = False,
    every: Annotated[bool, typer.Option("--all", help="List every node.")] = False,
) -> None:
    """Show how the fleet stands. Exits with 1 if a promise is at risk."""
    cluster = load_cluster(config)
    if watch:
        with contextlib.suppress(KeyboardInterrupt):
            asyncio.run(_watch(cluster, as_json, every))
        return
    found = asyncio.run(read_fleet_status(cluster))
    if as_json:
        show_json(found)
    else:
        show(screen(found, every))
    raise typer.Exit(1 if found.risks else 0)


async def _watch(cluster: Cluster, as_json: bool, every: bool) -> None:
    """Redraws a terminal. Anything else is given one status after another, JSON one a line."""
    live = Live(console=console(), auto_refresh=False)
    redraws = live.console.is_terminal and not as_json
    async with open_collector(cluster) as collector:
        with live if redraws else contextlib.nullcontext():
            while True:
                found = await collector.collect()
                if redraws:
                    live.update(screen(found, every), refresh=True)
                elif as_json:
                    show_json(found, indent=-1)
                else:
                    show(screen(found, every), "")
                await asyncio.sleep(_WATCH_S)


def screen(found: FleetStatus, every: bool = False) -> Group:
    parts = [_verdict(found), _summary(found), _disks(found, every), _regions(found)]
    parts += [_every_node(found)] if every else [_notable_nodes(found), _slowest(found)]
    shown = [part for part in parts if not isinstance(part, Table) or part.row_count]
    return Group(*[each for part in shown for each in ("", part)][1:])


def _verdict(found: FleetStatus) -> RenderableType:
    if not found.risks:
        return Text("OK: no promise is at risk", "bold green")
    rows = Table.grid(padding=(0, 2))
    for risk in found.risks:
        rows.add_row(Text("AT RISK", "bold red"), risk.promise, risk.detail)
    return rows


def _summary(found: FleetStatus) -> Table:
    rows = Table.grid(padding=(0, 2))
    rows.add_row("head", _head(found))
    if found.head and found.head.version:
        kept = f"versions {found.floor} to {found.head.version}"
        kind = "caches" if found.bucket else "copies"
        rows.add_row(kind, f"{found.copies} of each of {kept}, on different machines")
    if found.hold:
        advice = hold_advice(found.hold, is_rolling_back=found.is_rolling_back)
        rows.add_row("hold", f"a rollback has stopped publishing: {advice}")
    for branch in dict.fromkeys(it for store in found.stores for it in store.set_aside):
        stores = ", ".join(it.name for it in found.stores if branch in it.set_aside)
        versions = f"versions {branch.first} to {branch.last} of branch {branch.name}"
        rows.add_row("set aside", Text(f"{versions}, by {stores}: see `weightrelay branches`"))
    if bucket := found.bucket:
        whole = (
            f"version {bucket.version}, with its chain" if bucket.version else "no whole version"
        )
        rows.add_row("bucket", f"{bucket.url} is known to hold {whole}")
    groups = ("etcd", found.etcd), ("stores", found.stores), ("relays", found.relays)
    counts = (f"{kind} {sum(n.state == 'up' for n in its)}/{len(its)}" for kind, its in groups)
    rows.add_row("up", ", ".join(counts))
    if counted := [it for it in found.regions if it.expected is not None and it.is_known]:
        counts = (f"{it.name} {it.present}/{it.expected} ({it.missing} missing)" for it in counted)
        rows.add_row("expected", ", ".join(counts))
    if short := [it for it in found.regions if it.missing and it.expected is None]:
        counts = (f"{it.name} {it.missing}/{it.workers} ({it.may_miss} allowed)" for it in short)
        rows.add_row("missing", f"{', '.join(counts)}, by missing_workers_share")
    for region in (it for it in found.regions if it.without_inbound):
        rows.add_row("no inbound", _cost_of_no_inbound(region))
    if shares := [f"{node.name} {node.disk_share:.0%}" for node in _with_disks(found)]:
        rows.add_row("disks", ", ".join(shares))
    return rows


def _cost_of_no_inbound(region: RegionReport) -> str:
    text = f"{region.name}: no peer can connect to {region.without_inbound} of {region.workers}"
    if not (count := region.fed_by_relays):
        return f"{text} workers, so the others send more"
    in_all = f", or {size(count * region.head_link_bytes)}" if region.head_link_bytes else ""
    return f"{text} workers, so its relays send {count} more copies of each version{in_all}"


def _head(found: FleetStatus) -> str:
    if found.head is None:
        return "unknown: no store answers"
    if found.head.hash is None:
        return "nothing is published"
    age = "" if found.head_age_s is None else f", committed {seconds(found.head_age_s)} ago"
    doubt = ", as the stores last saw it" if found.log_error else ""
    return f"version {found.head.version} ({found.head.hash[:12]}){age}{doubt}"


def _regions(found: FleetStatus) -> Table:
    rows = table("region", ">workers", ">serving", ">at head", "lag", ">link", ">head's cost")
    for region in found.regions:
        if not region.is_known:
            rows.add_row(region.name, *["unknown"] * 3, *[UNKNOWN] * 3)
            continue
        counts = map(str, (region.workers, region.serving, region.at_head))
        link = f"{region.link_bytes_per_s * 8e-6:,.2f} Mbit/s", size(region.head_link_bytes)
        is_followed = any(w.is_following for w in found.workers if w.region == region.name)
        lag = _lag(region) if is_followed and found.head else UNKNOWN
        rows.add_row(region.name, *counts, lag, *link)
    return rows


def _with_disks(found: FleetStatus) -> list[DiskReport]:
    return [node for node in [*found.stores, *found.relays] if node.disk_share is not None]


def _disks(found: FleetStatus, every: bool) -> Table:
    """The summary has each disk's share, so only those with a warning are told in full."""
    rows, nodes = table("disk", ">used", ">free", "warning"), _with_disks(found)
    nodes = nodes if every else [node for node in nodes if node.disk_warning]
    for node in nodes if every else nodes[:_MOST_GROUPS]:
        sizes = size(node.disk_bytes), size(node.disk_free_bytes)
        rows.add_row(node.name, *sizes, Text(node.disk_warning or "", "yellow"))
    if more := len(nodes) - rows.row_count:
        rows.add_row("...", "", "", f"and {more} more, which --all lists")
    return rows


def _lag(behind: RegionReport | WorkerReport) -> str:
    count = behind.lag_versions
    return f"{count} version{'s' * (count > 1)}, {seconds(behind.lag_s)}" if count else "none"


def _every_node(found: FleetStatus) -> Table:
    rows = table(*_NODE_COLUMNS)
    for node in [*found.etcd, *found.stores, *found.relays, *found.workers]:
        _add_node(rows, node, node.name, _reason(node))
    return rows


def _notable_nodes(found: FleetStatus) -> Table:
    """Those that need looking at. Nodes with like reasons share a row, which shows the worst."""
    rows, groups = table(*_NODE_COLUMNS), _alike(found)
    for node, *others in groups[:_MOST_GROUPS]:
        name = f"{node.name} +{len(others)}" if others else node.name
        _add_node(rows, node, name, _reason(node))
    if more := sum(map(len, groups[_MOST_GROUPS:])):
        rows.add_row("...", "", "", f"and {more} more, which --all lists")
    return rows


def _add_node(rows: Table, node: NodeReport, name: str, reason: str) -> None:
    style = "red" if node.state in ("stale", "unreachable", "unready") else ""
    rows.add_row(name, Text(node.state, style), str(node.version or UNKNOWN), reason)


def _reason(node: NodeReport) -> str:
    if isinstance(node, WorkerReport) and node.state == "serving" and node.lag_versions:
        return f"{seconds(node.lag_s)} behind: {node.reason or 'it has not heard of the head'}"
    return (node.reason or "").removeprefix(f"{node.state}: ")


def _alike(found: FleetStatus) -> list[list[NodeReport]]:
    groups = defaultdict[object, list[NodeReport]](list)
    for node in _notable(found):
        region = None if node.state == "serving" else node.region  # Outages come by the region.
        groups[type(node), region, node.state, _gist(node.reason or "")].append(node)
    return list(groups.values())


def _notable(found: FleetStatus) -> Iterator[NodeReport]:
    yield from (node for node in [*found.etcd, *found.stores, *found.relays] if node.state != "up")
    workers = (w for w in found.workers if w.state != "serving" or w.lag_s > _SLOW_S)
    yield from sorted(workers, key=lambda w: (_WORST_FIRST.index(w.state), -w.lag_s))


def _gist(reason: str) -> str:
    """Without its numbers, and the names that have one in them."""
    return " ".join(word for word in reason.split() if not re.search(r"\d", word))


def _slowest(found: FleetStatus) -> Table:
    rows = table("slowest", ">version", ">since commit", "mostly")
    timed = [worker for worker in found.workers if worker.took_s and worker.state == "serving"]
    for worker in sorted(timed, key=lambda it: (-it.version, -(it.took_s or 0)))[:_SLOWEST]:
        rows.add_row(worker.name, str(worker.version), seconds(worker.took_s), worker.slowest)
    return rows
