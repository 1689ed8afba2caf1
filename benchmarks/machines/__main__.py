import json
import secrets
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from benchmarks import machines
from benchmarks.machines import trainer
from benchmarks.machines.clock import tell_time
from benchmarks.machines.records import read_all
from benchmarks.machines.report import Run
from benchmarks.machines.watcher import Watcher, count_forever
from weightrelay.config import load_cluster
from weightrelay.local.synth import Synth
from weightrelay.local.units import parse_size

Config = Annotated[Path, Option(help="cluster.toml")]
Name = Annotated[str, Option(help="The node on this machine.")]
Clock = Annotated[str, Option(help="HOST:PORT of the `clock`.")]
RecordPath = Annotated[Path, Option(help="A file to append to, whose name ends in .jsonl.")]

app = typer.Typer(help=machines.__doc__, add_completion=False)


@app.command()
def clock(listen: Annotated[str, Option(help="HOST:PORT, for UDP.")]) -> None:
    """Tells the others the time."""
    tell_time(listen)


@app.command()
def count(config: Config, name: Name, record: RecordPath) -> None:
    """Reads a store's or a relay's counters every second."""
    count_forever(load_cluster(config), name, record)


@app.command()
def watch(config: Config, name: Name, clock: Clock, record: RecordPath) -> None:
    """Sends a worker rollouts, and hashes each version that it serves."""
    Watcher(load_cluster(config), name, clock, record).run()


@app.command()
def train(
    config: Config,
    clock: Clock,
    record: RecordPath,
    seed: Annotated[int, Option(min=0, default_factory=lambda: secrets.randbits(32))],
    size: str = "700MB",
    changed: float = 0.03,
    rest_s: Annotated[float, Option(help="From a publish to the making of the next.")] = 7.0,
) -> None:
    """Publishes synthetic weights until it is stopped."""
    print(f"seed {seed}", flush=True)
    trainer.train(config, Synth(parse_size(size), changed, seed), rest_s, clock, record)


@app.command()
def report(
    config: Config,
    folder: Annotated[Path, Option(help="Holds every record, at any depth.")],
    phases: Annotated[
        list[str],
        Argument(
            help="As 300:4-12, for the first 300 workers and those versions. One must follow."
        ),
    ],
    round_trip_s: Annotated[float, Option(help="The link's, for the simulator's check.")] = 0.09,
    without: Annotated[list[str] | None, Option(help="A worker that was made to fail.")] = None,
) -> None:
    """Prints each phase's figures as JSON, and fails if any answer or buffer was wrong."""
    cluster = load_cluster(config)
    run, figures = Run(cluster, read_all(folder)), []
    for phase in phases:
        size, first, last = map(int, phase.replace(":", "-").split("-"))
        workers = [w.name for w in cluster.workers[:size] if w.name not in (without or [])]
        figures.append(run.phase(workers, range(first, last + 1)))
    print(json.dumps({"round_trip_s": round_trip_s, "phases": figures}, indent=2))
    if any(phase["wrong_answers"] or phase["wrong_buffers"] for phase in figures):
        raise typer.Exit(1)


if __name__ == "__main__":
    app()
