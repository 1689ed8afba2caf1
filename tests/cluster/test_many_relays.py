"""A region with more than two relays, each of which keeps some of the ranges."""

from collections import Counter
from itertools import filterfalse

from msgspec.structs import replace

from tests.cluster.kit import Train, Trainer
from tests.cluster.test_groups import pieces_on, run
from tests.cluster.test_status import status_until
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import RegionNode, Settings
from weightrelay.local.folder import write_config
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy

SIZE_BYTES = 64_000_000  # about twenty ranges


def pieces_of(local: LocalCluster, version: int) -> set[int]:
    return {it for store in local.cluster.stores for it in pieces_on(local, store.name, version)}


def holders(local: LocalCluster, version: int) -> Counter[int]:
    relays = local.cluster.relays
    return Counter(it for relay in relays for it in pieces_on(local, relay.name, version))


def publish_across(trainer: Trainer) -> float:
    """Returns how many copies of the version crossed the link."""
    before = trainer.local.network.link_bytes("us").down
    version = trainer.publish()
    trainer.assert_served(version.number)
    return (trainer.local.network.link_bytes("us").down - before) / version.size_bytes


def test_two_of_five_relays_keep_each_range_and_it_crosses_once(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=2, stores=6, relays=5, settings=Settings(), network=ShapedProxy(400e6))
    trainer = train(local, size_bytes=SIZE_BYTES)
    assert 1 < publish_across(trainer) < 1.1
    delta = trainer.publish()
    trainer.assert_served(2)
    for version in (1, 2):
        twice = dict.fromkeys(pieces_of(local, version), 2)
        wait_until(lambda: holders(local, version) == twice, "two copies")  # noqa: B023
    shares = [len(pieces_on(local, relay.name, 1)) for relay in local.cluster.relays]
    assert max(shares) < 0.75 * len(pieces_of(local, 1))
    found = status_until(local, lambda it: it.regions[0].head_link_bytes >= delta.size_bytes)
    assert found.regions[0].head_link_bytes < 1.1 * delta.size_bytes


def test_with_one_of_four_relays_dead_a_version_crosses_once_and_a_worker_joins(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=1, relays=4, settings=Settings(), network=ShapedProxy(400e6))
    trainer = train(local, size_bytes=SIZE_BYTES)
    published_bytes = trainer.publish().size_bytes
    trainer.assert_served(1)
    wait_until(lambda: set(holders(local, 1).values()) == {2}, "two copies")
    local.wipe("us-relay-2")
    published_bytes += trainer.publish().size_bytes
    trainer.assert_served(2)

    local.wipe("us-worker-1")  # It has no peers, so all that it needs comes from the relays.
    local.start("us-worker-1")
    trainer.assert_served(2)
    local.start("us-relay-2")
    wait_until(lambda: pieces_on(local, "us-relay-2", 1), "it to copy its share")
    wait_until(lambda: min(holders(local, 1).values()) >= 2, "two copies again")
    assert published_bytes < local.network.link_bytes("us").down < 1.1 * published_bytes


def test_a_worker_joins_though_both_owners_of_some_ranges_are_lost(
    launch: Launch, train: Train
) -> None:
    local = launch(relays=4, settings=Settings(), network=ShapedProxy(400e6))
    trainer = train(local, size_bytes=SIZE_BYTES)
    trainer.assert_served(trainer.publish().number)
    wait_until(lambda: set(holders(local, 1).values()) == {2}, "two copies")
    assert pieces_on(local, "us-relay-1", 1) & pieces_on(local, "us-relay-2", 1)
    local.wipe("us-relay-1")
    local.wipe("us-relay-2")
    trainer.assert_served(trainer.publish().number)
    local.wipe("us-worker-1")
    local.start("us-worker-1")
    trainer.assert_served(2)


def test_relays_are_added_and_removed_with_no_restart(launch: Launch, train: Train) -> None:
    local = launch(relays=4, settings=Settings(cutoff_s=3.0))
    relays = local.cluster.relays
    write_config(local.config_path, replace(local.cluster, relays=relays[:3]))
    local.wipe("us-relay-4")
    run(local, "wait")
    trainer = train(local, size_bytes=SIZE_BYTES)
    trainer.assert_served(trainer.publish().number)

    def change_to(listed: list[RegionNode]) -> None:
        write_config(local.config_path, edited := replace(local.cluster, relays=listed))
        names = ["us-worker-1", *(relay.name for relay in listed)]
        for name in filterfalse(local.running, names):
            local.start(name)
        wait_until(lambda: {local.status(n)["members_tag"] for n in names} == {edited.members_tag})
        trainer.assert_served(trainer.publish().number)

    change_to(relays)
    wait_until(lambda: pieces_on(local, "us-relay-4", 1), "the new one to copy its share")
    local.wipe("us-relay-1")
    change_to(relays[1:])
    local.wipe("us-worker-1")
    local.start("us-worker-1")
    trainer.assert_served(3)
