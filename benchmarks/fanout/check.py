"""Simulates what a real run did, and says how far off the simulator is."""

import json
import statistics
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

from benchmarks.alternatives.shapes import Shape
from benchmarks.fanout import real
from benchmarks.fanout.designs import Rows
from benchmarks.fanout.jobs import AHEAD, APPLY_BYTES_PER_S, ENCODE_BYTES_PER_S, Costs, Job, scaled
from benchmarks.fanout.studies import Case, Figures, run_case
from benchmarks.machines.watcher import ROLLOUT_EVERY_S


def check(path: Path, costs: Costs) -> list[Figures]:
    """Reads a result of `benchmarks.fleet` or `benchmarks.machines`, or this benchmark's own."""
    result = json.loads(path.read_text())
    if "profile" in result:
        cases = _fleet_run(result)
    elif "phases" in result:
        cases = _machines_run(result)
    else:
        cases = _own_runs(result.get("real", []))
    rows = []
    for case in cases:
        simulated_s = run_case(replace(case, job=replace(case.job, costs=costs)))["time_to_fleet_s"]
        error = simulated_s / case.labels["real_s"] - 1
        rows.append({"file": path.name, **case.labels, "simulated_s": simulated_s, "error": error})
    return rows


def _fleet_run(result: Figures) -> Iterator[Case]:
    profile, model_bytes = result["profile"], result["model_bytes"]
    regions, cores = len(profile["round_trips_s"]), profile["cores"]
    nics = result["shaping"].get("nics_bits_per_s", {})
    # The stages as that machine timed them alone, if it did.
    stages = {
        "encode_s": model_bytes / ENCODE_BYTES_PER_S / cores.get("trainer", 1),
        "apply_s": model_bytes / APPLY_BYTES_PER_S / cores.get("worker", 1),
    } | (result.get("stages") or {})
    job = replace(
        scaled(model_bytes, stages["encode_s"], stages["apply_s"]),
        delta_bytes=result["version_bytes"]["median"],
        workers=(profile["workers"],) * regions,
        round_trips_s=tuple(profile["round_trips_s"]),
        relays=profile["relays"],
        fault="churn" if profile.get("churn") else "healthy",
        window=cores.get("worker", 1) + AHEAD,
        link_bits_per_s=profile["link_bits_per_s"],
        nic_bits_per_s=nics.get("worker", 25e9),
        store_nic_bits_per_s=nics.get("store", 100e9),
    )
    if not profile.get("shape_control", True):
        job = replace(job, poll_bytes=0)
    # The harness sees a swap only with its next rollout.
    late_s = profile["short_every_s"] / 2
    labels = {
        "run": f"{profile['name']} at {result['machine']['commit']}",
        "workers": regions * profile["workers"],
        "shared_cores": result["cores"]["shared"],  # The simulator gives each node its own.
        "real_s": result["time_to_fleet_s"]["median"] - late_s,
    }
    yield Case(labels, job)


def _machines_run(result: Figures) -> Iterator[Case]:
    """Takes each worker to have one core, and the rates to be scaled with the model."""
    for phase in result["phases"]:
        model_bytes, versions = phase["model_bytes"], phase["versions"]
        publish_s = statistics.median(version["publish_s"] for version in versions)
        job = replace(
            scaled(model_bytes, publish_s - Job.commit_s, model_bytes / APPLY_BYTES_PER_S),
            delta_bytes=statistics.median(version["size_bytes"] for version in versions),
            workers=(phase["workers"],),
            round_trips_s=(result["round_trip_s"],),
            window=1 + AHEAD,
        )
        labels = {"run": "separate machines", "workers": phase["workers"], "shared_cores": False}
        labels["real_s"] = phase["time_to_fleet_s"]["median"] - ROLLOUT_EVERY_S / 2
        yield Case(labels, job)


def _own_runs(runs: list[Figures]) -> Iterator[Case]:
    for run in (run for run in runs if "shape" in run):
        job = replace(
            scaled(
                real.MODEL_BYTES,
                real.MODEL_BYTES / ENCODE_BYTES_PER_S,
                real.MODEL_BYTES / APPLY_BYTES_PER_S,
            ),
            delta_bytes=statistics.median(trial["delta_bytes"] for trial in run["trials"]),
            workers=(run["workers"],),
            round_trips_s=(real.ROUND_TRIP_S,),
            link_bits_per_s=real.LINK_BITS_PER_S,
            nic_bits_per_s=real.NIC_BITS_PER_S,
            store_nic_bits_per_s=100e9,
        )
        labels = {"run": run["design"], "workers": run["workers"], "shared_cores": True}
        labels["real_s"] = run["time_to_fleet_s"]
        yield Case(labels, job, partial(Rows, Shape(**run["shape"])))
