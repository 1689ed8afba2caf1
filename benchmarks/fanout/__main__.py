"""Each command adds its part to the output, and later ones simulate with the costs found there."""

import json
import os
import secrets
from concurrent.futures import ProcessPoolExecutor
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from benchmarks.alternatives.shapes import ONE_TREE, OURS
from benchmarks.fanout import studies
from benchmarks.fanout.calibrate import calibrate as measure_costs
from benchmarks.fanout.check import check as check_file
from benchmarks.fanout.jobs import Cost, Costs
from benchmarks.fanout.real import run_torrent, run_workers
from benchmarks.fanout.studies import Figures
from benchmarks.fleet.report import machine
from weightrelay.io.process.logging import LEVEL_VARIABLE

OUTPUT = Path("results/fanout.json")
STUDIES = {"designs": studies.designs, "shapes": studies.shapes, "growth": studies.growth}

Output = Annotated[Path, Option()]
Seed = Annotated[int, Option(min=0, default_factory=lambda: secrets.randbits(32))]

app = typer.Typer(help=__doc__, add_completion=False)


@app.callback()
def log_every_swap() -> None:
    os.environ[LEVEL_VARIABLE] = "debug"


@app.command()
def simulate(
    seed: Seed,
    only: Annotated[list[str] | None, Option(help=", ".join(STUDIES))] = None,
    processes: Annotated[int | None, Option(min=1)] = None,
    output: Output = OUTPUT,
) -> None:
    """Compares the designs, tries other shapes of rows, and grows the fleet."""
    with ProcessPoolExecutor(processes) as pool:
        for name in only or STUDIES:
            rows = studies.run(STUDIES[name](_costs(output), seed), pool)
            _report(output, name, rows, seed=seed, costs=_costs(output)._asdict())


@app.command()
def calibrate(seed: Seed, output: Output = OUTPUT) -> None:
    """Measures what requests cost real nodes. Needs 15 GB of memory."""
    costs = measure_costs(seed)._asdict()
    rows = [{"what": what, **cost._asdict()} for what, cost in costs.items()]
    _report(output, "costs", rows, seed=seed)


@app.command()
def real(
    seed: Seed,
    workers: Annotated[list[int] | None, Option(help="By default 10, then 100.")] = None,
    versions: Annotated[int, Option(min=1)] = 5,
    output: Output = OUTPUT,
) -> None:
    """Times real workers, in striped trees and in one tree, and libtorrent. Needs root."""
    counts = workers or [10, 100]
    rows = [row for row in _read(output).get("real", []) if row["workers"] not in counts]
    for count in counts:
        for design, shape in (("striped trees", OURS), ("one tree", ONE_TREE)):
            figures, deltas = run_workers(count, shape, versions, seed)
            rows.append({"design": design, **figures})
        if find_spec("libtorrent"):
            rows.append({"design": "libtorrent", **run_torrent(count, deltas, seed)})
        else:
            print("libtorrent is not installed: going on without it")
        _report(output, "real", rows, seed=seed)


@app.command()
def check(
    files: Annotated[list[Path] | None, Argument(help="By default, every result.")] = None,
    output: Output = OUTPUT,
) -> None:
    """Simulates real runs, this benchmark's and the fleet's, and compares the times."""
    files = files or sorted([*output.parent.glob("fleet-*.json"), *output.parent.glob(output.name)])
    _report(output, "check", [row for path in files for row in check_file(path, _costs(output))])


def _read(output: Path) -> Figures:
    return dict(json.loads(output.read_text())) if output.exists() else {}


def _costs(output: Path) -> Costs:
    return Costs(**{row.pop("what"): Cost(**row) for row in _read(output).get("costs", [])})


def _report(output: Path, part: str, rows: list[Figures], **conditions: object) -> None:
    result = _read(output)
    result[part] = rows
    result.setdefault("conditions", {})[part] = conditions | machine()
    output.parent.mkdir(parents=True, exist_ok=True)
    output.write_text(json.dumps(result, indent=2) + "\n")
    keys = [k for row in rows[:1] for k, value in row.items() if not isinstance(value, dict | list)]
    table = [keys, *([_cell(row[key]) for key in keys] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*table, strict=True)]
    lines = ("  ".join(map(str.ljust, cells, widths)) for cells in table)
    print(*lines, f"wrote {part!r} to {output}\n", sep="\n", flush=True)


def _cell(value: object) -> str:
    return f"{value:.3g}" if isinstance(value, float) and abs(value) < 1000 else str(value)


if __name__ == "__main__":
    app()
