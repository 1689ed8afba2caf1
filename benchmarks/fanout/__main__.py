"""Each command adds its part to the output."""

import json
import os
import secrets
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from benchmarks.fanout import studies
from benchmarks.fanout.real import run_torrent, run_workers
from benchmarks.fanout.studies import SCALES, Figures
from benchmarks.fleet.report import machine
from weightrelay.runtime.logging import LEVEL_VARIABLE

OUTPUT = Path("results/fanout.json")
STUDIES = {
    study.__name__: study
    for study in (studies.steady, studies.failing, studies.late, studies.constants)
}

Output = Annotated[Path, Option()]
Seed = Annotated[int, Option(min=0, default_factory=lambda: secrets.randbits(32))]

app = typer.Typer(help=__doc__, add_completion=False)


@app.command()
def simulate(
    seed: Seed,
    only: Annotated[list[str] | None, Option(help=", ".join(STUDIES))] = None,
    scale: Annotated[str, Option(help=", ".join(SCALES))] = "fleet900",
    runs: Annotated[int, Option(min=1, help="Of each case, with successive seeds.")] = 1,
    processes: Annotated[int | None, Option(min=1)] = None,
    output: Output = OUTPUT,
) -> None:
    """Runs the real scheduler and tracker in a simulated region."""
    run_case = partial(studies.run_case, seeds=range(seed, seed + runs))
    with ProcessPoolExecutor(processes) as pool:
        for name in only or STUDIES:
            rows = list(pool.map(run_case, STUDIES[name](SCALES[scale])))
            _report(output, f"{name}, {scale}", rows, seed=seed, runs=runs)


@app.command()
def real(
    seed: Seed,
    workers: Annotated[list[int] | None, Option(help="By default 10, then 100.")] = None,
    versions: Annotated[int, Option(min=1)] = 5,
    output: Output = OUTPUT,
) -> None:
    """Times real workers, and libtorrent. Needs root."""
    os.environ[LEVEL_VARIABLE] = "debug"  # so that every swap is logged
    counts = workers or [10, 100]
    rows = [row for row in _read(output).get("real", []) if row["workers"] not in counts]
    for count in counts:
        figures, deltas = run_workers(count, versions, seed)
        rows.append({"design": "mesh", **figures})
        if find_spec("libtorrent"):
            rows.append({"design": "libtorrent", **run_torrent(count, deltas, seed)})
        else:
            print("libtorrent is not installed: going on without it")
        _report(output, "real", rows, seed=seed)


def _read(output: Path) -> Figures:
    return dict(json.loads(output.read_text())) if output.exists() else {}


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
