import json
import re
import secrets
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from benchmarks import machines
from benchmarks.machines import trainer
from benchmarks.machines.clock import tell_time
from benchmarks.machines.gauges import count_forever
from benchmarks.machines.ranks import Job, Machine, widened
from benchmarks.machines.records import read_all
from benchmarks.machines.report import Figures, Run
from benchmarks.machines.watcher import Watcher
from weightrelay.config import load_cluster
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision
from weightrelay.runtime.units import parse_size

Config = Annotated[Path, Option(help="cluster.toml")]
Name = Annotated[str, Option(help="The node on this machine.")]
Pid = Annotated[int, Option(help="Its process.")]
Clock = Annotated[str, Option(help="HOST:PORT of the `clock`.")]
RecordPath = Annotated[Path, Option(help="A file to append to, whose name ends in .jsonl.")]

app = typer.Typer(help=machines.__doc__, add_completion=False)


@app.command()
def clock(listen: Annotated[str, Option(help="HOST:PORT, for UDP.")]) -> None:
    """Tells the others the time."""
    tell_time(listen)


@app.command()
def count(config: Config, name: Name, pid: Pid, record: RecordPath) -> None:
    """Reads the counters of a store, a relay or `etcd-N` every second."""
    count_forever(load_cluster(config), name, pid, record)


@app.command()
def watch(
    config: Config,
    name: Name,
    address: Annotated[str, Option(help="Its HOST:PORT.")],
    pid: Pid,
    clock: Clock,
    record: RecordPath,
) -> None:
    """Sends a worker rollouts, and hashes each version that it serves."""
    Watcher(load_cluster(config), name, address, pid, clock, record).run()


@app.command()
def train(
    config: Config,
    clock: Clock,
    record: RecordPath,
    seed: Annotated[int, Option(min=0, default_factory=lambda: secrets.randbits(32))],
    size: str = "700MB",
    changed: float = 0.03,
    precision: Precision = Precision.MIXED,
    concentrated_every: int = 5,
    dense_every: int = 0,
    every_s: float = 10.0,
) -> None:
    """Publishes a first version, waits for SIGUSR1, and then publishes until it is stopped."""
    print(f"seed {seed}", flush=True)
    synth = Synth(
        parse_size(size),
        changed,
        seed,
        precision=precision,
        concentrated_every=concentrated_every,
        dense_every=dense_every,
    )
    trainer.train(config, synth, every_s, clock, record)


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
    synth = Synth(parse_size(size), changed, seed, precision=Precision.BF16)
    layout = widened(synth.layout) if wide else synth.layout
    Machine(config, host, index, clock, record).run(synth, layout, [Job.parse(j) for j in plan])


@app.command()
def report(
    config: Config,
    folder: Annotated[Path, Option(help="Holds every record, at any depth.")],
    workers: Annotated[int, Option(help="How many were started. Each must have left a record.")],
    phases: Annotated[
        list[str] | None,
        Argument(
            help="As 4-12, for those versions, or as 4-12:REGEX to leave out the workers that were"
            " made to fail. A version must follow the last."
        ),
    ] = None,
    back: Annotated[
        list[str] | None, Option(help="REGEX@TIME: workers that were resumed or reconnected then.")
    ] = None,
    round_trip_s: Annotated[float, Option(help="The link's, for the simulator's check.")] = 0.09,
) -> None:
    """Prints the figures as JSON, and fails if any hash, answer or buffer was wrong or too old."""
    run = Run(load_cluster(config), read_all(folder))

    def matching(pattern: str) -> list[str]:
        return [name for name in run.workers if pattern and re.search(pattern, name)]

    def phase(text: str) -> Figures:
        versions, _, pattern = text.partition(":")
        first, last = map(int, versions.split("-"))
        connected = sorted(set(run.workers) - set(matching(pattern)))
        return {"phase": text, **run.phase(connected, range(first, last + 1))}

    def comeback(text: str) -> Figures:
        pattern, _, at = text.rpartition("@")
        return {"workers": pattern, **run.comeback(matching(pattern), float(at))}

    audit = run.audit()
    figures = {
        "round_trip_s": round_trip_s,
        "audit": audit,
        "join_s": run.joins(run.workers),
        "phases": list(map(phase, phases or [])),
        "comebacks": list(map(comeback, back or [])),
        "sharded_steps": run.sharded_steps(),
    }
    print(json.dumps(figures, indent=2))
    if any(audit["wrongs"].values()) or audit["workers"] != workers:
        raise typer.Exit(1)


if __name__ == "__main__":
    app()
