"""A region that is judged by the number of workers that it expects."""

from pathlib import Path

import pytest

from weightrelay.config import parse_cluster
from weightrelay.errors import BadConfig
from weightrelay.monitor.fleet import FleetStatus, HeadReport, RegionReport, WorkerReport, conclude
from weightrelay.monitor.metrics import gauges
from weightrelay.monitor.settling import understaffed

CLUSTER = """
cluster = "lab"
etcd = ["a:1"]
stores = [{name = "s1", address = "a:2"}, {name = "s2", address = "b:2"}]
relays = [{name = "r1", address = "c:3", region = "eu"}]
[regions.eu]
"""


def fleet_of(expected: int | None, share: float = 0.0, **counts: int) -> FleetStatus:
    """`counts` has the number of workers in each state."""
    workers = [
        WorkerReport(
            name=f"{state}-{n}", region="eu", state=state, version=int(state != "starting")
        )
        for state, count in counts.items()
        for n in range(count)
    ]
    regions = [RegionReport(name="eu", expected=expected)]
    return conclude(
        FleetStatus(head=HeadReport(1, "h"), regions=regions, workers=workers), {}, share
    )


def risks_of(fleet: FleetStatus) -> list[str]:
    return [risk.detail.partition(":")[0] for risk in fleet.risks if "worker" in risk.detail]


def test_dead_workers_count_for_nothing_once_they_are_replaced() -> None:
    assert risks_of(fleet_of(4, serving=3, starting=1, unreachable=9)) == []
    assert risks_of(fleet_of(None, serving=4, unreachable=9)) == ["9 workers are not answering"]
    assert risks_of(fleet_of(0, unreachable=2)) == []


def test_a_region_that_is_short_is_at_risk_after_its_dead_workers_have_left_the_list() -> None:
    short = "eu has 3 of the 4 workers that it expects"
    assert risks_of(fleet_of(4, serving=3, unreachable=1)) == [short, "1 worker is not answering"]
    assert risks_of(fleet_of(4, serving=3)) == [short]
    assert risks_of(fleet_of(4, 0.25, serving=3)) == []
    assert risks_of(fleet_of(4, 0.9)) == ["eu has 0 of the 4 workers that it expects"]


def test_no_count_excuses_a_worker_that_says_it_is_stale() -> None:
    assert risks_of(fleet_of(4, serving=4, stale=1)) == ["1 worker is stale, and refusing"]


def test_wait_waits_until_the_expected_workers_serve() -> None:
    starting = fleet_of(4, serving=3, starting=1)
    [reason] = understaffed(starting, lost_workers=0)
    assert reason.startswith("eu has 3 of the 4 workers")
    assert not list(understaffed(starting, lost_workers=1))
    assert not list(understaffed(fleet_of(4, serving=4, unreachable=2), lost_workers=0))
    assert not list(understaffed(fleet_of(None), lost_workers=0))


def test_only_a_region_with_a_count_has_its_gauge() -> None:
    for expected, values in (4, [4]), (None, []):
        made = {it.name: it.samples for it in gauges(fleet_of(expected), [])}
        assert [it.value for it in made["weightrelay_fleet_expected_workers"]] == values


def test_workers_leave_the_list_only_where_a_count_would_show_their_loss() -> None:
    def limit_s(lines: str) -> float:
        return parse_cluster(CLUSTER + lines, Path("cluster.toml")).region("eu").silence_limit_s

    assert (limit_s(""), limit_s("expected_workers = 4")) == (float("inf"), 300)
    with pytest.raises(BadConfig, match="needs expected_workers"):
        limit_s("forget_after_s = 60")
    with pytest.raises(BadConfig, match="twice lease_s"):
        limit_s("expected_workers = 4\nforget_after_s = 5")
