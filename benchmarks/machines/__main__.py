import json
import secrets
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from benchmarks import machines
from benchmarks.machines import trainer
from benchmarks.machines.clock import tell_time
from benchmarks.machines.ranks import Job, Machine, widened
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
def shard(
    config: Config,
    clock: Clock,
    record: RecordPath,
    host: Annotated[list[str], Option(help="Each of the trainer's machines, in order.")],
    index: Annotated[int, Option(help="This machine's, from 0.")],
    seed: Annotated[int, Option(min=0, help="The same on every machine.")],
    plan: Annotated[
        list[str], Argument(help="As 0-3x2:5, for machines 0 to 3, 2 ranks on each, and 5 steps.")
    ],
    size: str = "1.4GB",
    changed: float = 0.03,
    wide: Annotated[bool, Option(help="A few large tensors, in place of 723 small ones.")] = True,
) -> None:
    """Publishes as one machine of a sharded trainer. Kill any that the later jobs don't need."""
    synth = Synth(parse_size(size), changed, seed)
    layout = widened(synth.layout) if wide else synth.layout
    Machine(config, host, index, clock, record).run(synth, layout, [Job.parse(j) for j in plan])


@app.command()
def report(
    config: Config,
    folder: Annotated[Path, Option(help="Holds every record, at any depth.")],
    phases: Annotated[
        list[str] | None,
        Argument(
            help="As 300:4-12, for the first 300 workers and those versions. One must follow."
        ),
    ] = None,
    round_trip_s: Annotated[float, Option(help="The link's, for the simulator's check.")] = 0.09,
    without: Annotated[list[str] | None, Option(help="A worker that was made to fail.")] = None,
    joiners: Annotated[int, Option(help="How many of the last workers joined late.")] = 0,
) -> None:
    """Prints each phase's figures as JSON, and fails if any hash, answer or buffer was wrong."""
    cluster = load_cluster(config)
    run, figures = Run(cluster, read_all(folder)), []
    for phase in phases or []:
        size, first, last = map(int, phase.replace(":", "-").split("-"))
        workers = [w.name for w in cluster.workers[:size] if w.name not in (without or [])]
        figures.append(run.phase(workers, range(first, last + 1)))
    audit = run.audit()
    whole = {"round_trip_s": round_trip_s, "audit": audit, "phases": figures}
    if joiners:
        whole["join_s"] = run.joins([worker.name for worker in cluster.workers[-joiners:]])
    if steps := run.sharded_steps():
        whole["sharded_steps"] = steps
    print(json.dumps(whole, indent=2))
    if audit["wrong_answers"] or audit["wrong_buffers"] or audit["wrong_calls"]:
        raise typer.Exit(1)


if __name__ == "__main__":
    app()
