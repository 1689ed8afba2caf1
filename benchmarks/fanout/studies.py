"""The questions that are put to the simulator. Each returns the rows of a table."""

import statistics
from collections.abc import Iterator
from concurrent.futures import Executor
from dataclasses import asdict, dataclass, replace
from functools import partial
from itertools import product
from typing import Any, get_args

from benchmarks.alternatives.shapes import ONE_TREE, OURS, Shape
from benchmarks.fanout.designs import RelaysOnly, Rows, Tracker
from benchmarks.fanout.jobs import FREE, Costs, Fault, Job, fleet900, full_size
from benchmarks.fanout.simulation import MakeDesign, simulate

Figures = dict[str, Any]

DESIGNS: dict[str, MakeDesign] = {
    "relays only": RelaysOnly,
    "one tree": partial(Rows, ONE_TREE),
    "striped trees": partial(Rows, OURS),
    "tracker": Tracker,
}
SIZES = (10, 300, 1250)
FAULTS: tuple[Fault, ...] = get_args(Fault)
EIGHT_ROUND_TRIPS_S = (0.040, 0.060, 0.075, 0.090, 0.105, 0.120, 0.135, 0.150)
SMALL_PIECES = 64  # A job with fewer is quick and depends much on chance, so it is run more often.


@dataclass(frozen=True)
class Case:
    labels: Figures
    job: Job
    design: MakeDesign = DESIGNS["striped trees"]


def run(cases: Iterator[Case], pool: Executor) -> list[Figures]:
    return list(pool.map(run_case, cases))


def run_case(case: Case) -> Figures:
    """The run with the median time, and the worst time of any."""
    seeds = range(case.job.seed, case.job.seed + (5 if case.job.pieces < SMALL_PIECES else 1))
    outcomes = [simulate(replace(case.job, seed=seed), case.design) for seed in seeds]
    times_s = [outcome.time_to_fleet_s for outcome in outcomes]
    median = outcomes[times_s.index(statistics.median_low(times_s))]
    busiest = max(median.busy_s, key=median.busy_s.__getitem__)
    return case.labels | asdict(median) | {"worst_s": max(times_s), "busiest": busiest}


def _scales(costs: Costs, seed: int) -> dict[str, Job]:
    jobs = {"140 GB": full_size(), "fleet900": fleet900()}
    return {scale: replace(job, costs=costs, seed=seed) for scale, job in jobs.items()}


def designs(costs: Costs, seed: int) -> Iterator[Case]:
    scales = _scales(costs, seed)
    for scale, workers, name, fault in product(scales, SIZES, DESIGNS, FAULTS):
        if fault == "healthy" or name != "relays only":  # There, no worker depends on another.
            labels = {"scale": scale, "workers": workers, "design": name, "fault": fault}
            job = replace(scales[scale].with_workers(workers), fault=fault)
            yield Case(labels, job, DESIGNS[name])


def shapes(costs: Costs, seed: int) -> Iterator[Case]:
    scales = _scales(costs, seed)
    for width, top, below in product((1, 2, 4, 8), (1, 2), (2, 3, 4)):
        shape = Shape(width, top, below)
        for scale, workers in (*product(["fleet900"], SIZES), ("140 GB", 300)):
            labels = {"scale": scale, "workers": workers, **asdict(shape)}
            yield Case(labels, scales[scale].with_workers(workers), partial(Rows, shape))


def growth(costs: Costs, seed: int) -> Iterator[Case]:
    """Eight regions at 140 GB. They meet only at the stores, so mostly just one has workers."""
    job = replace(_scales(costs, seed)["140 GB"], round_trips_s=EIGHT_ROUND_TRIPS_S)

    def case(what: str, count: int, **changes: Any) -> Case:
        changed = replace(replace(job, workers=(0,) * 7 + (count,)), **changes)
        return Case({"what": what, "workers": count}, changed)

    yield case("all eight regions peopled", 1250, workers=(1250,) * 8)
    for workers in (10_000, 5000, 2500, 1250, 300, 125, 10):
        yield case("as built", workers)
    yield case("four relays", 1250, relays=4)
    yield case("pieces an eighth as large", 300, pieces=job.pieces * 8)
    yield case("loops that cost nothing", 1250, costs=FREE)
    for regions in (1, 3, 16):
        trips_s, counts = (0.150,) * regions, (0,) * (regions - 1) + (1250,)
        yield case(f"regions: {regions}", 1250, round_trips_s=trips_s, workers=counts)
