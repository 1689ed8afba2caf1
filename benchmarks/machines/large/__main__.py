import json
import multiprocessing
import secrets
import shutil
import signal
import tomllib
from multiprocessing.connection import wait
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from benchmarks.machines import large
from benchmarks.machines.large import noise
from benchmarks.machines.large.members import KINDS, Folders
from benchmarks.machines.large.plan import (
    PROFILES,
    Fault,
    Plan,
    read_machines,
    read_plan,
    write_plan,
)
from benchmarks.machines.large.report import Run, read_events
from benchmarks.machines.records import read_all
from weightrelay.config import load_cluster
from weightrelay.runtime.units import parse_size

Folder = Annotated[Path, Option("--dir", help="Has cluster.toml, keys/ and plan.json.")]
RecordsFolder = Annotated[Path, Option(help="For records and logs.")]

app = typer.Typer(help=large.__doc__, add_completion=False)


@app.command()
def plan(
    profile: Annotated[str, Argument(help=" or ".join(PROFILES))],
    folder: Folder,
    machines: Annotated[
        Path,
        Option(help="Lines of a host and its roles: trainer, etcd, store, relay, worker, disk."),
    ],
    seed: Annotated[int, Option(min=0, default_factory=lambda: secrets.randbits(32))],
    layers: Annotated[int | None, Option(min=1, help="20 for a quarter of `full`.")] = None,
    replicas: Annotated[int | None, Option(min=1, help="The workers are divided.")] = None,
    regions: Annotated[int, Option(min=1, help="Relays and replicas are dealt in turn.")] = 1,
    fault: Annotated[
        list[str] | None, Option(help="As 'destroy|freeze NAME STEP AFTER_MB FOR_S'.")
    ] = None,
    narrowed: Annotated[int, Option(min=1, help="Divides every dimension, to rehearse.")] = 1,
    changed: float = 0.03,
    flat: Annotated[bool, Option(help="Weights with a small keyframe, for small disks.")] = False,
    deltas: Annotated[int, Option(min=1)] = 22,
    until_compacted: Annotated[bool, Option(help="Go on until a compaction is recorded.")] = True,
    one_chain: Annotated[
        bool, Option(help="For small disks: wait for each compaction, and then prune.")
    ] = False,
    every_s: Annotated[float, Option(help="The least time between versions.")] = 10.0,
    bare_rounds: Annotated[int, Option(help="Of the bare link. The first is not counted.")] = 6,
    sample_every_s: Annotated[
        float, Option(help="Raise it where members share cores: a sample takes milliseconds.")
    ] = 0.1,
    setting: Annotated[list[str] | None, Option(help="For [settings], as KEY=VALUE.")] = None,
    lent: Annotated[str, Option(help="What each disk lends a store.")] = "24GB",
    first_port: int = 7400,
) -> None:
    """Writes the folder that every machine needs."""
    made = Plan(
        layers=layers or PROFILES[profile].layers,
        narrowed=narrowed,
        changed=changed,
        flat=flat,
        seed=seed,
        deltas=deltas,
        until_compacted=until_compacted,
        one_chain=one_chain,
        every_s=every_s,
        bare_rounds=bare_rounds,
        sample_every_s=sample_every_s,
        replicas=replicas or PROFILES[profile].replicas,
        regions=regions,
        faults=list(map(Fault.parse, fault or [])),
        lent_bytes=parse_size(lent),
        members=read_machines(machines.read_text(), first_port),
    )
    write_plan(made, tomllib.loads("\n".join(setting or [])), folder)


@app.command()
def run(
    folder: Folder,
    host: Annotated[list[str], Option(help="This machine, as the list names it.")],
    records: RecordsFolder,
    data: Annotated[Path, Option(help="For the nodes' data, which is deleted at the end.")],
) -> None:
    """Runs this machine's members, until the run is over or any member has failed."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for made in (records, data):
        made.mkdir(parents=True, exist_ok=True)
    folders, cluster = Folders(folder, records, data), load_cluster(folder / "cluster.toml")
    members = [member for member in read_plan(folder).members if member.host in host]
    kinds = KINDS if cluster.workers else noise.KINDS
    fork = multiprocessing.get_context("fork")
    processes = [fork.Process(target=kinds[it.role](folders, it).run) for it in members]
    for process in processes:
        process.start()
    try:
        while not any(it.exitcode for it in processes) and (
            running := [it.sentinel for it in processes if it.is_alive()]
        ):
            wait(running)
    finally:
        for member, process in zip(members, processes, strict=True):
            process.terminate()
            process.join()
            for leftover in (data / member.name, cluster.shm_dir(member.name)):
                shutil.rmtree(leftover, ignore_errors=True)
    raise typer.Exit(any(process.exitcode for process in processes))


@app.command()
def report(folder: Folder, records: RecordsFolder) -> None:
    """Prints the figures as JSON. Fails for a wrong byte or tag, a lost file, or a refusal."""
    made = read_plan(folder)
    if made.having("worker"):
        figures = Run(made, read_all(records), read_events(made, records)).figures()
    else:
        figures = noise.figures(read_all(records), made.narrowed)
    print(json.dumps(figures, indent=2))
    raise typer.Exit(any(figures["wrongs"].values()))


if __name__ == "__main__":
    app()
