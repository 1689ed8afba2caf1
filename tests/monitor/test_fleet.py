from typing import Any

import pytest
from rich.console import Console

from weightrelay.cli.status import screen
from weightrelay.config import BucketSettings
from weightrelay.monitor import fleet
from weightrelay.monitor.fleet import (
    FleetStatus,
    NodeReport,
    RelayReport,
    StoreReport,
    WorkerReport,
)
from weightrelay.monitor.history import RegionRecord, VersionRecord
from weightrelay.monitor.metrics import gauges
from weightrelay.monitor.settling import unaware
from weightrelay.protocol.reports import charged

REGIONS = ("us", "eu", "ap")


def healthy(workers: int = 1) -> FleetStatus:
    serving: dict[str, Any] = {"version": 9, "state": "serving", "connected_s": 1000, "took_s": 1.0}
    return FleetStatus(
        head=fleet.HeadReport(9, "ab" * 32),
        floor=3,
        regions=[fleet.RegionReport(name=region) for region in REGIONS],
        etcd=[NodeReport(name=f"etcd-{n}") for n in range(3)],
        stores=[StoreReport(name=f"s{n}", machine=f"m{n}", oldest=3, version=9) for n in range(3)],
        relays=[RelayReport(name=f"{r}-relay-{n}", region=r) for r in REGIONS for n in range(2)],
        workers=[
            WorkerReport(name=f"{region}-worker-{n}", region=region, **serving)
            for region in REGIONS
            for n in range(workers)
        ],
    )


def at_risk(found: FleetStatus, head_age_s: float) -> set[str]:
    ages_s = {8: head_age_s + 90, 9: head_age_s}
    return {risk.promise for risk in fleet.conclude(found, ages_s).risks}


@pytest.mark.parametrize(
    ("worker", "head_age_s", "expected"),
    [
        ({"version": 8}, 10, set()),
        ({"version": 8}, 25, {"timely"}),
        ({"version": 7}, 1, {"timely"}),
        ({"version": 8, "connected_s": 30}, 80, set()),
        ({"version": 0, "state": "starting", "connected_s": 60}, 500, set()),
        ({"version": 0, "state": "starting", "connected_s": 100}, 500, {"timely"}),
        ({"version": 2, "state": "draining"}, 500, set()),
        ({"version": 2, "state": "stopped"}, 500, set()),
        ({"state": "stale"}, 1, {"fresh"}),
        ({"state": "unreachable"}, 1, {"timely"}),
    ],
)
def test_a_worker_is_a_risk_only_once_it_has_had_its_time(
    worker: dict[str, object], head_age_s: float, expected: set[str]
) -> None:
    found = healthy()
    for field, value in worker.items():
        setattr(found.workers[0], field, value)
    assert at_risk(found, head_age_s) == expected


@pytest.mark.parametrize(
    ("stores", "head_age_s", "expected"),
    [
        ({"version": 8}, 1, set()),
        ({"version": 8}, 10, {"safe"}),
        ({"oldest": 6}, 1, {"safe"}),
        ({"machine": "m0"}, 1, {"safe"}),
        ({"state": "unreachable"}, 1, {"safe", "publishable"}),
    ],
)
def test_every_kept_version_must_be_on_two_machines(
    stores: dict[str, object], head_age_s: float, expected: set[str]
) -> None:
    found = healthy()
    for store in found.stores[1:]:
        for field, value in stores.items():
            setattr(store, field, value)
    assert at_risk(found, head_age_s) == expected


def test_a_region_whose_relays_are_up_but_give_no_report_is_a_risk() -> None:
    found = healthy()
    found.regions[0].is_known = False
    assert at_risk(found, 1) == {"timely"}
    assert list(unaware(found, [], 0)) == [found.risks[0].detail]


def test_a_store_is_able_to_take_a_version_only_if_it_is_up_and_can_use_the_bucket() -> None:
    found = healthy()
    found.stores[0].state, found.stores[1].bucket_trouble = "unready", "it doesn't answer"
    [able] = (it for it in gauges(found, []) if it.name == "weightrelay_fleet_able_stores")
    assert able.samples[0].value == 1


@pytest.mark.parametrize(
    ("place", "is_sound"),
    [("s3://b at http://new", True), (None, True), ("s3://b at http://old", False), ("", False)],
)
def test_no_store_vouches_for_a_bucket_that_it_does_not_use(
    place: str | None, is_sound: bool
) -> None:
    found, listed = healthy(), BucketSettings(url="s3://b", endpoint="http://new")
    found.bucket = fleet.BucketReport(listed.url, listed.place)
    for store in found.stores:
        store.bucket_place, store.bucket_version = place, 9
    assert at_risk(found, 10) == (set() if is_sound else {"safe", "publishable"})


def test_900_workers_in_trouble_fit_one_screen() -> None:
    found = healthy(workers=300)
    for n, worker in enumerate(found.workers):
        worker.version, worker.reason = 8, f"waiting for pieces from {found.workers[n // 2].name}"
        if worker.region == "eu":
            worker.state, worker.reason = "stale", f"cut off from the head for {n} s: [/red]"
    console = Console(width=100, markup=False)
    with console.capture() as captured:
        console.print(screen(fleet.conclude(found, {9: 25.0})))
    assert len(captured.get().splitlines()) <= 24
    assert "300 workers are stale" in captured.get() and "600 workers are late" in captured.get()


def test_stages_that_overlap_add_up_to_the_last_end() -> None:
    ended_s = {"code": 2.0, "interval": 5.0, "cross": 3.0, "build": 5.5, "early": -1.0}
    assert charged(ended_s) == {"early": 0, "code": 2, "cross": 1, "interval": 2, "build": 0.5}


@pytest.mark.parametrize(
    ("state", "connected_s", "wanted_s"), [("stale", 99, 32), ("stale", 0, 4), ("serving", 99, 4)]
)
def test_a_worker_that_is_stuck_does_not_hide_how_slow_the_others_are(
    state: str, connected_s: int, wanted_s: float
) -> None:
    """One that is cut off is not the one that the version is waiting for."""

    def record(version: int, waiting: int, time_s: float) -> VersionRecord:
        region = RegionRecord(
            name="us", workers=1, waiting=waiting, link_bytes=0, time_s=time_s, last_worker="w"
        )
        whole_s = None if waiting else time_s
        return VersionRecord(version=version, regions=[region], time_to_fleet_s=whole_s)

    found = healthy(2)
    found.workers[0].state, found.workers[0].connected_s = state, connected_s
    *_, gauge = gauges(found, [record(8, 0, 4), record(9, 1, 32)])
    assert [sample.value for sample in gauge.samples] == [wanted_s]


GONE = {"state": "unreachable", "members_tag": 1}
SLOW_TO_START = {"state": "starting", "version": 0, "connected_s": 400}


def preempted(*troubled: dict[str, Any], share: float = 0.25) -> FleetStatus:
    """Of the first region's ten workers."""
    found = healthy(10)
    for worker, fields in zip(found.workers, troubled, strict=False):
        for field, value in fields.items():
            setattr(worker, field, value)
    return fleet.conclude(found, {8: 120, 9: 30}, share)


@pytest.mark.parametrize(
    ("troubled", "share", "excused", "expected"),
    [
        ([GONE, SLOW_TO_START], 0.25, 2, set()),
        ([GONE], 0, 0, {"timely"}),
        ([GONE, GONE, SLOW_TO_START], 0.25, 0, {"timely"}),
        ([GONE, {"state": "stale"}], 0.25, 1, {"fresh"}),
        ([GONE, {"version": 8}], 0.25, 1, {"timely"}),
        ([SLOW_TO_START | {"connected_s": 1801}], 0.25, 0, {"timely"}),
        ([GONE] * 9 + [{"state": "draining"}], 0.99, 0, {"timely"}),
    ],
)
def test_the_verdict_and_the_metrics_excuse_only_a_regions_share_of_missing_workers(
    troubled: list[dict[str, Any]], share: float, excused: int, expected: set[str]
) -> None:
    found = preempted(*troubled, share=share)
    assert {risk.promise for risk in found.risks} == expected
    [nodes] = (it.samples for it in gauges(found, []) if it.name == "weightrelay_fleet_nodes")
    assert sum(it.value for it in nodes if it.labels["state"] == "excused") == excused
    assert sum(it.value for it in nodes if it.labels["role"] == "worker") == 30


def test_an_excused_worker_holds_up_only_a_change_of_members() -> None:
    found = preempted(GONE)
    assert not list(unaware(found, [], tag=1))
    assert "us-worker-0 is silent" in next(unaware(found, [], tag=2))


@pytest.mark.parametrize(("in_bucket", "expected"), [(3, set()), (6, {"safe"})])
def test_older_versions_must_be_in_the_bucket_or_on_two_machines(
    in_bucket: int, expected: set[str]
) -> None:
    found = healthy()
    found.bucket = fleet.BucketReport("s3://b")
    for store in found.stores:
        store.oldest, store.bucket_oldest, store.bucket_version = 6, in_bucket, 9
    assert at_risk(found, 10) == expected


def test_a_fleet_in_which_no_worker_serves_is_at_risk_at_once() -> None:
    found = healthy()
    for worker in found.workers:
        worker.state, worker.version, worker.connected_s = "starting", 0, 5
    assert at_risk(found, 500) == {"timely"}


def test_a_reason_keeps_the_remedy_at_its_end() -> None:
    found = healthy()
    found.workers[0].state, found.workers[0].reason = "stale", "it failed " * 20 + "restart-it"
    console = Console(width=100, markup=False)
    with console.capture() as captured:
        console.print(screen(fleet.conclude(found, {})))
    assert "restart-it" in captured.get()


def test_empty_stores_are_no_copies_though_no_store_has_read_the_log() -> None:
    found = healthy()
    for store in found.stores[1:]:
        store.oldest = store.version = 0
    assert fleet.conclude(found, {}).copies == 1


def test_stores_on_one_machine_cannot_publish_with_a_bucket_either() -> None:
    found = healthy()
    found.bucket = fleet.BucketReport("s3://b")
    for store in found.stores:
        store.machine, store.bucket_oldest, store.bucket_version = "m", 3, 9
    assert at_risk(found, 10) == {"publishable"}
    [able] = (it for it in gauges(found, []) if it.name == "weightrelay_fleet_able_stores")
    assert able.samples[0].value == 1


def test_status_says_what_workers_without_inbound_connections_cost_their_relays() -> None:
    found = healthy(workers=4)
    found.regions[0].head_link_bytes = 1_500_000_000
    for number, worker in enumerate(found.workers[:3]):
        worker.is_unreachable, worker.is_alone = True, number > 0
    console = Console(width=200, markup=False)
    with console.capture() as captured:
        console.print(screen(fleet.conclude(found, {})))
    cost = "3 of 4 workers, so its relays send 2 more copies of each version, or 3.0 GB"
    assert f"us: no peer can connect to {cost}" in captured.get()
