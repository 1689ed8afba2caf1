"""Workers pass versions on to each other, and give new workers what they have."""

import pytest

from tests.cluster.kit import Train, metric
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy

RELAYS = ["us-relay-1", "us-relay-2"]


def sent_bytes(local: LocalCluster, name: str) -> float:
    return metric(local, name, "weightrelay_sent_bytes_total")


def workers_of(local: LocalCluster) -> list[str]:
    return [worker.name for worker in local.cluster.workers]


def test_a_relay_sends_a_few_copies_however_many_workers_it_has(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=10, settings=Settings(cutoff_s=6.0))
    local.kill("us-relay-2")
    trainer = train(local, size_bytes=10_000_000)
    trainer.assert_served(trainer.publish().number)
    before_bytes = sent_bytes(local, "us-relay-1")
    version = trainer.publish()
    trainer.assert_served(version.number)
    assert version.size_bytes <= sent_bytes(local, "us-relay-1") - before_bytes
    assert sent_bytes(local, "us-relay-1") - before_bytes <= 4 * version.size_bytes


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_busiest_sender_can_be_lost(launch: Launch, train: Train, fault: str) -> None:
    local = launch(workers=6)
    trainer = train(local, size_bytes=10_000_000)
    trainer.assert_served(trainer.publish().number)
    victim, *others = sorted(workers_of(local), key=lambda name: -sent_bytes(local, name))
    assert sent_bytes(local, victim) > 0
    getattr(local, fault)(victim)
    trainer.assert_served(trainer.publish().number, others)


def test_a_new_worker_is_fed_from_its_peers_buffers(launch: Launch, train: Train) -> None:
    local = launch(workers=3, settings=Settings(cutoff_s=6.0))
    trainer = train(local)
    trainer.assert_served(trainer.publish(2).number)
    local.wipe("us-worker-1")
    before_bytes = sum(sent_bytes(local, relay) for relay in RELAYS)
    local.start("us-worker-1")
    trainer.assert_served(2)
    assert "version 2, by peers" in local.log_path("us-worker-1").read_text()
    assert sum(sent_bytes(local, relay) for relay in RELAYS) - before_bytes < 100_000


def test_a_region_whose_relays_lost_their_disks_is_sent_only_what_is_new(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=2, settings=Settings(cutoff_s=6.0), network=ShapedProxy(200e6))
    trainer = train(local, size_bytes=10_000_000)
    trainer.assert_served(trainer.publish(2).number)
    for name in [*RELAYS, "us-worker-1"]:
        local.wipe(name)
    before_bytes = local.network.link_bytes("us").down
    for relay in RELAYS:
        local.start(relay)
    wait_until(lambda: all(local.status(relay)["version"] == 2 for relay in RELAYS))
    trainer.assert_served(trainer.publish().number, ["us-worker-2"])
    local.start("us-worker-1")
    trainer.assert_served(trainer.publish().number)
    assert local.network.link_bytes("us").down - before_bytes < 1_000_000


def test_a_replaced_relay_says_that_it_is_filling_until_it_has_the_head(
    launch: Launch, train: Train
) -> None:
    local = launch()
    trainer = train(local, size_bytes=30_000_000)
    trainer.assert_served((version := trainer.publish()).number)

    def has_filled(relay: str) -> bool:
        status = local.status(relay)
        return status["version"] == version.number and not status["is_filling"]

    wait_until(lambda: all(map(has_filled, RELAYS)))
    local.wipe(RELAYS[0])
    local.start(RELAYS[0])
    wait_until(lambda: has_filled(RELAYS[0]))
    assert local.status(RELAYS[0])["disk_bytes"] >= 0.99 * version.size_bytes
