"""The questions that are put to the simulator. Each yields the rows of a table."""

import contextlib
import statistics
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field, replace
from typing import Any, get_args
from unittest.mock import patch

from benchmarks.alternatives.rarest_first import RarestFirst
from benchmarks.fanout.jobs import FLEET900, FULL_SIZE, MACHINES, Fault, Job
from benchmarks.fanout.simulation import simulate
from weightrelay.protocol.sources import PEER
from weightrelay.protocol.timing import TIMING

Figures = dict[str, Any]

SCALES = {"fleet900": FLEET900, "1.4 GB": MACHINES, "140 GB": FULL_SIZE}
FAULTS: tuple[Fault, ...] = get_args(Fault)[1:]

# The changes that make each scenario from a healthy region of 300.
STEADY: dict[str, Figures] = {
    "10 workers": {"workers": 10},
    "300 workers": {},
    "changes in 2% of the model": {"changed_share": 0.02},
    "dense, each outlasting a step": {"delta_share": 0.12},
}
FAILING: dict[str, Figures] = {
    **{f"15 workers: {fault}": {"fault": fault} for fault in FAULTS},
    "1 worker: no peer": {"fault": "no peer", "victims": 1},
    "150 workers: withholding": {"fault": "withholding", "victims": 150},
    "a dead relay": {"relay_fault": "dead"},
    "a frozen relay": {"relay_fault": "frozen"},
    "loops 40 times slower": {"loop_slowdown": 40},
    "loops 200 times slower": {"loop_slowdown": 200},
}
LATE: dict[str, Figures] = {
    "1 joiner": {"late": 1},
    "290 joiners beside 10": {"late": 290},
    "a cold region": {"late": 300},
    "a cold region, relays too": {"late": 300, "relays_are_empty": True},
    "15 workers, 15 versions behind": {"late": 15, "behind": 15},
    "the region missed 7 versions": {"missed": 7},
}

_NODE, _ROLES = "benchmarks.fanout.node", "benchmarks.fanout.roles"
VARIANTS: dict[str, Figures] = {
    "as built": {},
    **{f"depth {n}": {f"{_ROLES}.PEER": PEER._replace(depth=n)} for n in (1, 4)},
    **{f"{n} picked peers": {f"{_ROLES}.PICKED_PEERS": n} for n in (2, 5)},
    **{f"{n} owner's seeds": {"weightrelay.protocol.tracker.OWNER_SEEDS": n} for n in (1, 3)},
    **{f"announce {s} s": {f"{_NODE}.TIMING": replace(TIMING, announce_s=s)} for s in (0.005, 0.1)},
    "rarest first": {f"{_ROLES}.Scheduler": RarestFirst},
}


@dataclass(frozen=True)
class Case:
    labels: Figures
    job: Job
    patches: Figures = field(default_factory=dict)


def run_case(case: Case, seeds: range) -> Figures:
    """The median of each figure, but the worst for copies and for the worst version."""
    with contextlib.ExitStack() as stack:
        for name, value in case.patches.items():
            stack.enter_context(patch(name, value))
        runs = [asdict(simulate(replace(case.job, seed=seed))) for seed in seeds]
    worst = ("worst_s", "relay_copies", "link_copies")
    return case.labels | {
        key: (max if key in worst else statistics.median)([run[key] for run in runs])
        for key in runs[0]
    }


def steady(job: Job) -> Iterator[Case]:
    return _cases(job, STEADY)


def failing(job: Job) -> Iterator[Case]:
    return _cases(job, FAILING)


def late(job: Job) -> Iterator[Case]:
    """The trainer goes on publishing meanwhile."""
    return _cases(replace(job, versions=2 * job.versions), LATE)


def constants(job: Job) -> Iterator[Case]:
    scenarios = STEADY | FAILING | LATE
    tried = (
        "300 workers",
        "15 workers: slow",
        "loops 40 times slower",
        "the region missed 7 versions",
    )
    for case in _cases(
        replace(job, versions=min(job.versions, 2)), {n: scenarios[n] for n in tried}
    ):
        for variant, patches in VARIANTS.items():
            yield Case(case.labels | {"variant": variant}, case.job, patches)


def _cases(job: Job, scenarios: dict[str, Figures]) -> Iterator[Case]:
    for name, changes in scenarios.items():
        yield Case({"scenario": name}, replace(job, **changes))
