import math
import re
from typing import Annotated

import typer
from rich.table import Table

from weightrelay.cli.options import AsJson
from weightrelay.cli.tables import seconds, show, show_json, table
from weightrelay.cli.tables import size as shown_size
from weightrelay.doctor.planning import Case, Plan, plan
from weightrelay.errors import BadConfig
from weightrelay.runtime.units import parse_size

_RATE = re.compile(r"\s*(\d{1,9}(?:\.\d+)?)\s*([mg])(?:bit(?:/s)?|bps)\s*")
_LARGEST_BYTES = 10**15
_SOURCE = (
    "This is a prediction from rates that we measured on AMD EPYC CPUs, and leaves out the engine's"
    " swap.\nSee docs/operations.md for how it compares with real runs."
)


def run(
    size: Annotated[str, typer.Option(help="Of the published weights, like 140GB.")],
    changed: Annotated[str, typer.Option(help="The share that a step changes.")] = "3%",
    step: Annotated[float, typer.Option(min=0, help="Seconds between versions.")] = 90,
    link: Annotated[str, typer.Option(help="The slowest region's.")] = "10Gbit",
    round_trip: Annotated[float, typer.Option(min=0, help="Of that link, in ms.")] = 150,
    nic: Annotated[str, typer.Option(help="Of each relay and worker.")] = "25Gbit",
    regions: Annotated[int, typer.Option(min=1)] = 1,
    workers: Annotated[int, typer.Option(min=1, help="Rollout hosts in each region.")] = 300,
    cores: Annotated[int, typer.Option(min=1, help="That each worker may use.")] = 16,
    hosts_per_replica: Annotated[int, typer.Option(min=1, help="That share one model.")] = 1,
    trainer_hosts: Annotated[int, typer.Option(min=1, help="That each publish a shard.")] = 1,
    trainer_cores: Annotated[int, typer.Option(min=1, help="Of each of those.")] = 16,
    fp8: Annotated[bool, typer.Option("--fp8", help="The weights are FP8, not BF16.")] = False,
    two_buffers: Annotated[
        bool, typer.Option("--two-buffers", help="Programs attach to the workers' weights.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Say what machines a model needs, its time-to-fleet, and what limits that."""
    if not 0 < (size_bytes := parse_size(size)) <= _LARGEST_BYTES:
        raise BadConfig(f"no model has {size}: give the size of its weights, like 140GB")
    if not math.isfinite(step + round_trip):
        raise BadConfig("give --step and --round-trip as finite numbers")
    if workers % hosts_per_replica:
        raise BadConfig(f"{workers} workers make no whole replicas of {hosts_per_replica} hosts")
    case = Case(
        size_bytes=size_bytes,
        changed=_share(changed),
        step_s=step,
        link_bits_per_s=_bits_per_s(link),
        round_trip_s=round_trip / 1000,
        nic_bits_per_s=_bits_per_s(nic),
        regions=regions,
        workers=workers,
        worker_cores=cores,
        hosts_per_replica=hosts_per_replica,
        trainer_hosts=trainer_hosts,
        trainer_cores=trainer_cores,
        is_fp8=fp8,
        has_two_buffers=two_buffers,
    )
    made = plan(case)
    if as_json:
        show_json(made)
    else:
        show(_machines(made), "", _stages(made), "", _times(made), "", *made.warnings, _SOURCE)


def _share(text: str) -> float:
    try:
        share = float(text.removesuffix("%")) / (100 if text.endswith("%") else 1)
    except ValueError:
        share = math.nan
    if not 0 <= share <= 1:
        raise BadConfig(f"{text!r} is not a share: write it like 3% or 0.03")
    return share


def _bits_per_s(text: str) -> float:
    if not (match := _RATE.fullmatch(text.lower())) or not float(match[1]):
        raise BadConfig(f"{text!r} is not a rate: write it like 200Mbit or 10Gbit")
    return float(match[1]) * {"m": 1e6, "g": 1e9}[match[2]]


def _machines(made: Plan) -> Table:
    rows = table("machine", ">count", ">cores", ">memory", ">of it /dev/shm", ">disk")
    for it in made.machines:
        sizes = it.memory_bytes, it.shared_memory_bytes, it.disk_bytes
        rows.add_row(it.role, str(it.count), str(it.cores), *(shown_size(n or None) for n in sizes))
    return rows


def _stages(made: Plan) -> Table:
    rows = table("stage", ">by itself", "limited by")
    for stage in made.stages:
        rows.add_row(stage.name, seconds(stage.time_s), stage.limit)
    return rows


def _times(made: Plan) -> Table:
    rows, slowest = Table.grid(padding=(0, 2)), made.slowest
    limit = f"mostly for {slowest.limit}: {slowest.remedy}"
    rows.add_row("time-to-fleet", f"{seconds(made.time_to_fleet_s)}, {limit}")
    rows.add_row("a delta", shown_size(made.delta_bytes))
    first = f"{shown_size(made.keyframe_bytes)}, served after {seconds(made.first_version_s)}"
    rows.add_row("the first version", first)
    rows.add_row("a new worker", f"has the weights after {seconds(made.joining_s)}")
    return rows
