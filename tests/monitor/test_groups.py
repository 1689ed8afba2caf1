"""What `status`, `wait` and the metrics make of groups of stores."""

from rich.console import Console

from tests.monitor.test_fleet import REGIONS, healthy
from weightrelay.cli.status import screen
from weightrelay.monitor import fleet, metrics
from weightrelay.monitor.fleet import BucketReport, FleetStatus, RelayReport, StoreReport
from weightrelay.monitor.settling import unsettled


def with_groups(listed: int, in_use: int, retiring: int = 0) -> FleetStatus:
    """All the groups are on the same three machines."""
    found = healthy()
    found.groups_in_use = in_use
    found.stores = [
        StoreReport(name=f"store-{n + 1}", machine=f"m{n % 3}", group=n // 3, url=f"http://m:{n}")
        for n in range(3 * listed)
    ]
    for store in found.stores:
        store.retiring = store.group >= listed - retiring
        if store.group < in_use:
            store.oldest, store.version, store.bucket_version = 3, 9, 9
    return found


def concluded(found: FleetStatus) -> list[str]:
    fleet.conclude(found, {8: 100.0, 9: 10.0})
    return [f"{risk.promise}: {risk.detail}" for risk in found.risks]


def test_other_groups_do_not_make_up_for_one_that_is_short() -> None:
    found = with_groups(3, 3)
    found.stores[3].state = found.stores[4].state = "unreachable"
    safe, stopped, _ = concluded(found)
    assert safe == "safe: a version has only 1 of its 2 copies in reach, in group 1"
    assert stopped.startswith("publishable: publishing has stopped") and "group 1" in stopped
    assert [group.head_copies for group in found.groups] == [3, 1, 3]
    samples = {it.name: it.samples for it in metrics.gauges(found, [])}
    assert [it.value for it in samples["weightrelay_fleet_group_copies"]] == [3, 1, 3]
    assert metrics.targets(found, "store")[3]["labels"]["group"] == "1"


def test_a_store_that_is_still_copying_is_a_warning_and_no_risk() -> None:
    found = with_groups(2, 2)
    found.stores[5].oldest = 6
    assert concluded(found) == []
    assert (found.groups[1].head_copies, found.groups[1].warning) == (3, "only 2 of 3 copies")
    assert list(unsettled(found, 9)) == ["store-6 is still copying"]


def test_a_new_group_is_empty_until_a_keyframe_and_that_is_no_risk() -> None:
    found = with_groups(3, 2)
    assert concluded(found) == list(unsettled(found, 9)) == []
    assert (found.copies, found.groups[2].state) == (3, "waiting")


def test_a_retiring_group_may_be_stopped_only_after_a_keyframe() -> None:
    before, after = with_groups(2, 2, retiring=1), with_groups(2, 1, retiring=1)
    for store in before.stores[3:] + after.stores[3:]:
        store.state = "unreachable"
    assert concluded(before) and list(unsettled(before, 9))
    assert concluded(after) == list(unsettled(after, 9)) == []
    assert (before.groups[1].state, after.groups[1].state) == ("retiring", "removable")


def test_a_group_that_was_removed_too_soon_is_missed() -> None:
    found = with_groups(1, 2)
    assert "only 0 of its 2 copies in reach, in group 1" in concluded(found)[0]
    assert "put it back" in str(found.groups[1].warning)
    assert list(unsettled(found, 9))


def test_the_bucket_holds_a_version_only_with_every_group_s_share() -> None:
    found = with_groups(3, 2)
    found.bucket = BucketReport("s3://lab")
    assert concluded(found) == []
    for store in found.stores[3:]:
        store.bucket_version = 8
    assert concluded(found) == ["safe: no store finds the head whole in s3://lab"]


def test_42_stores_and_36_relays_fit_one_screen() -> None:
    found = with_groups(14, 13)
    found.relays = [
        RelayReport(name=f"{r}-relay-{n}", region=r) for r in REGIONS for n in range(12)
    ]
    for n, node in enumerate([*found.stores, *found.relays]):
        node.disk_bytes, node.disk_free_bytes = n, 200 - n
    found.stores[12].state = "unreachable"
    concluded(found)
    console = Console(width=100, markup=False)
    with console.capture() as captured:
        console.print(screen(found))
    lines = [" ".join(line.split()) for line in captured.get().splitlines()]
    assert len(lines) <= 26, captured.get()
    assert "0-3, 5-12 active 3 3" in lines and "4 active 2 2 only 2 of 3 copies" in lines
    assert "disks stores 0% to 20% (store-42), relays 21% to 38% (ap-relay-11)" in lines
