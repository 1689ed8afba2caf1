from collections import Counter

import numpy as np
import pytest

from benchmarks.fleet import slowest
from benchmarks.fleet.profiles import PROFILES
from benchmarks.fleet.report import Figures
from benchmarks.fleet.scenarios.tail import STRUCK, plan
from benchmarks.fleet.weights import Drifting


def test_a_run_has_every_condition_and_each_fault_twice_on_a_quiet_link() -> None:
    plans = plan(PROFILES["tail"].versions).values()
    counts = Counter(label for each in plans for label in each.labels)
    assert len(plans) == 150
    assert {"dense", "concentrated", "rivals", "loss 0.1%", "loss 1.0%"} <= counts.keys()
    assert all(counts[f"{fault.way} {fault.moment}"] >= 2 for fault in STRUCK)
    assert all(len(each.labels) == 1 for each in plans if each.fault)


@pytest.mark.parametrize("concentrated", [False, True])
def test_a_drifting_step_changes_the_share_that_it_says(concentrated: bool) -> None:
    source = Drifting(PROFILES["tail"].resized(8_000_000), seed=1)
    steps = iter(source)
    next(steps)
    before = source.weights.data.view(np.uint16).copy()
    source.aim(0.03, concentrated=concentrated)
    said = next(steps)
    differs = before != source.weights.data.view(np.uint16)
    assert said == pytest.approx(differs.mean(), rel=0.05)
    assert said == pytest.approx(0.03, rel=0.2)
    first, *_, last = np.flatnonzero(differs)
    assert (last - first < differs.size / 2) == concentrated


def result(times_s: list[float]) -> Figures:
    versions = [
        {
            "time_to_fleet_s": time_s,
            "timeline_s": {"code": 0.5, "cross": time_s - 0.2, "build": time_s},
            "size_bytes": 2e7,
            "link_copies": 1.0,
        }
        for time_s in [99.0, *times_s]
    ]
    rows = [{"version": number + 2, "beside": ["rivals"]} for number in range(len(times_s))]
    return {"versions": versions, "tail": rows}


def test_runs_are_summed_and_only_versions_over_twice_the_median_are_explained() -> None:
    [page] = slowest.pages([result([2.0, 4.5, 2.0]), result([2.0, 3.9, 9.0, 2.0])])
    assert page.splitlines() == [
        "b4 9.0s 20MB x1.00 [rivals] code 0.5 cross 8.3 build 0.2",
        "a3 4.5s 20MB x1.00 [rivals] code 0.5 cross 3.8 build 0.2",
    ]
