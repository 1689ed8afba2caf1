"""What `weightrelay wait` waits for."""

import time
from typing import Any

import pytest

from weightrelay.monitor.fleet import (
    BucketReport,
    FleetStatus,
    HeadReport,
    NodeReport,
    RelayReport,
    StoreReport,
    WorkerReport,
)
from weightrelay.monitor.history import VersionRecord
from weightrelay.monitor.settling import unaware, unsettled
from weightrelay.protocol.keeps import MAX_KEEPS


def reasons(name: str, lost_workers: int = 0, **changes: Any) -> list[str]:
    well: dict[str, Any] = {"version": 9, "members_tag": 7}
    fleet_status = FleetStatus(
        floor=2,
        bucket=BucketReport("s3://bucket"),
        etcd=[NodeReport(name="etcd")],
        stores=[
            StoreReport(
                name=name, machine=name, oldest=2, bucket_oldest=2, bucket_version=9, **well
            )
            for name in ("store", "other")
        ],
        relays=[RelayReport(name="relay", **well)],
        workers=[WorkerReport(name="worker", state="serving", **well)],
    )
    nodes = [*fleet_status.etcd, *fleet_status.stores, *fleet_status.relays, *fleet_status.workers]
    for field, value in changes.items():
        setattr(next(node for node in nodes if node.name == name), field, value)
    return [*unsettled(fleet_status, 9), *unaware(fleet_status, [], 7, lost_workers)]


@pytest.mark.parametrize(
    ("name", "changes", "words"),
    [
        ("etcd", {"state": "unready"}, "is unready"),
        ("etcd", {"state": "unknown"}, "is unknown"),
        ("store", {"needs_a_second": True}, "can't vouch"),
        ("store", {"is_rotting": True}, "has found damage"),
        ("relay", {"is_filling": True}, "is still copying"),
        ("worker", {"state": "starting", "members_tag": 6}, "goes by"),
        ("worker", {"state": "unreachable", "members_tag": 6}, "is silent"),
        ("worker", {"state": "unknown", "members_tag": None}, "is silent"),
        ("relay", {"state": "unreachable"}, "is unreachable"),
        ("store", {"version": 0}, "is still copying"),
        ("store", {"oldest": 5}, "is still copying"),
        ("store", {"bucket_trouble": "403"}, "can't use the bucket"),
        ("store", {"bucket_version": 8}, "has not yet found"),
        ("store", {"bucket_oldest": 5}, "has not yet found"),
        ("worker", {"version": 8}, "lacks version 9"),
        *((name, {"members_tag": 6}, "goes by") for name in ("store", "relay", "worker")),
    ],
)
def test_it_names_the_node_that_is_in_the_way(name: str, changes: Any, words: str) -> None:
    [reason] = reasons(name, **changes)
    assert reason.startswith(f"{name} {words}")


@pytest.mark.parametrize(
    ("tags", "age_s", "count"),
    [((6, 7), 80, 0), ((6, 6), 80, 1), ((6, None), 0.1, 1), ((6, 6), 900, 0), ((6, None), 9, 0)],
    ids=["reached", "not reached", "not recorded yet", "stopped", "fenced by a restore"],
)
def test_a_trainer_with_an_old_file_is_waited_for_while_it_publishes(
    tags: tuple[int, int | None], age_s: float, count: int
) -> None:
    fleet_status = FleetStatus(head=HeadReport(9, None), head_age_s=age_s)
    records = [
        VersionRecord(version=version, members_tag=tag) for version, tag in enumerate(tags, 8)
    ]
    assert len(list(unaware(fleet_status, records, 7))) == count


@pytest.mark.parametrize(("age_s", "count"), [(500, 1), (1900, 0)])
def test_a_trainer_with_long_steps_is_not_taken_for_gone_between_two(
    age_s: int, count: int
) -> None:
    fleet_status = FleetStatus(head=HeadReport(9, None), head_age_s=age_s)
    records = [VersionRecord(version=it, members_tag=6, published_at=600.0 * it) for it in (8, 9)]
    assert len(list(unaware(fleet_status, records, 7))) == count


def test_a_dead_worker_is_not_in_the_way() -> None:
    assert reasons("worker", state="unreachable", version=1) == []
    assert reasons("worker", state="stopped", version=1, members_tag=6) == []
    assert reasons("worker", lost_workers=1, state="unreachable", version=1, members_tag=6) == []
    assert reasons("store", oldest=0) == []


@pytest.mark.parametrize(("machines", "count"), [("abc", 0), ("aac", 1)])
def test_a_store_with_no_room_for_older_versions_may_leave_them_to_two_machines(
    machines: str, count: int
) -> None:
    stores = [StoreReport(name="store", machine=it, oldest=2, version=9) for it in machines]
    stores[-1].oldest, stores[-1].lacks_room_for_older = 5, True
    assert len(list(unsettled(FleetStatus(floor=2, stores=stores), 9))) == count


def test_stores_that_share_one_machine_would_not_survive_its_loss() -> None:
    [reason] = reasons("other", machine="store")
    assert "one copy" in reason


@pytest.mark.parametrize(("state", "is_awaited"), [("serving", False), ("stale", True)])
def test_a_spare_host_is_waited_for_only_while_its_replica_refuses(
    state: Any, is_awaited: bool
) -> None:
    workers = [
        WorkerReport(name="host", replica="a", part="2/2", state=state),
        WorkerReport(name="spare", replica="a", part="2/2", state="stale"),
        WorkerReport(name="peer", replica="b", part="2/2", state="serving"),
    ]
    found = unsettled(FleetStatus(stores=[StoreReport(name="store")], workers=workers), 0)
    assert any("replica a refuses" in reason for reason in found) == is_awaited


def test_versions_that_no_store_has_yet_are_waited_for() -> None:
    held: dict[str, Any] = {"oldest": 5, "version": 9, "bucket_oldest": 2, "bucket_version": 9}
    stores = [StoreReport(name=it, machine=it, **held) for it in "abc"]
    found = FleetStatus(floor=2, bucket=BucketReport("s3://bucket"), stores=stores)
    assert any("no store has version 2" in reason for reason in unsettled(found, 9))


@pytest.mark.parametrize(("age_s", "count"), [(80, 1), (900, 0)])
def test_a_trainer_is_not_taken_for_gone_because_the_stores_have_restarted(
    age_s: int, count: int
) -> None:
    records = [VersionRecord(version=9, members_tag=6, published_at=time.time() - age_s)]
    assert len(list(unaware(FleetStatus(head=HeadReport(9, None)), records, 7))) == count


@pytest.mark.parametrize("floor", [2, 100], ids=["still recent", "old"])
@pytest.mark.parametrize("keeps", [0, MAX_KEEPS])
def test_it_counts_the_copies_of_a_rollback_s_version_beside_any_keeps(
    floor: int, keeps: int
) -> None:
    """A keep may rest on an older keyframe than the recent versions do."""
    versions = [*range(2, 2 + keeps), 90]
    stores = [StoreReport(name=it, machine=it, version=200, keeps=versions) for it in "ab"]
    fleet_status = FleetStatus(floor=floor, stores=stores)
    assert not list(unsettled(fleet_status, 200))
    stores[1].lacking_keeps, stores[1].lacks_room_for_older = [90], True
    assert list(unsettled(fleet_status, 200)) == [
        "the kept version 90 has only 1 of its 2 copies in reach"
    ]
