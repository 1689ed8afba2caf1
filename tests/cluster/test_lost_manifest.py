"""The versions before one whose manifest every store has lost."""

import asyncio
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.cluster.kit import QUICK, Train, files_of
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.cli.rotate import _check_chain
from weightrelay.errors import BadConfig
from weightrelay.local.launcher import LocalCluster
from weightrelay.monitor.collector import read_fleet_status
from weightrelay.monitor.settling import Awaited
from weightrelay.net.authority import Authority
from weightrelay.operations.restore import restore
from weightrelay.storage.export import export

STORES, RELAYS = ("store-1", "store-2", "store-3"), ("us-relay-1", "us-relay-2")


def _lose_the_fourth_of_five(
    launch: Launch, train: Train, regions: int
) -> tuple[LocalCluster, str]:
    """A keyframe follows them. Returns the third's hash too."""
    local = launch(regions=regions, workers=0, settings=QUICK)
    relays = RELAYS * regions
    for name in relays:
        local.kill(name)
    trainer = train(local, size_bytes=1_000_000)
    third = trainer.publish(3)
    trainer.publish(2)
    trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
    trainer.publisher.close()
    for name in STORES:
        local.stop(name)
        for path in files_of(local, name, 4, "manifest"):
            path.unlink()
    for name in (*STORES, *relays):
        local.start(name, wait=False)
    wait_until(lambda: all(local.probe(name).answers("/readyz") for name in (*STORES, *relays)))
    return local, third.hash


def test_they_are_exported_in_a_region_and_after_a_restore(launch: Launch, train: Train) -> None:
    local, third = _lose_the_fourth_of_five(launch, train, regions=1)
    assert asyncio.run(export(local.cluster, 3, local.dir / "before", region="us")).hash == third
    asyncio.run(restore(local.cluster))
    for region in None, "us":
        exported = export(local.cluster, 3, local.dir / f"after-{region}", region=region)
        assert asyncio.run(exported).hash == third


def test_they_are_repaired_and_their_keys_can_be_retired(launch: Launch, train: Train) -> None:
    local, _ = _lose_the_fourth_of_five(launch, train, regions=0)
    local.wipe(STORES[0])
    local.start(STORES[0])
    wait_until(lambda: all(files_of(local, STORES[0], it, "p*") for it in (1, 2, 3)), "the repair")
    assert asyncio.run(_check_chain(local.cluster, Authority(local.cluster))) == []
    rotated = Mock(newest_trainer_key=Ed25519PrivateKey.generate().public_key)
    with pytest.raises(BadConfig, match="an old key signed it"):
        asyncio.run(_check_chain(local.cluster, rotated))


def test_no_key_is_retired_while_the_log_is_missing_too(launch: Launch, train: Train) -> None:
    local = launch()
    local.wait_for_version(train(local, size_bytes=1_000_000).publish().number)
    servers = ["etcd-1", "etcd-2", "etcd-3", *STORES]
    for name in servers:
        local.wipe(name)
    for name in servers:
        local.start(name, wait=False)
    wait_until(lambda: all(local.probe(name).answers("/readyz") for name in STORES))
    with pytest.raises(BadConfig, match="version 1 that the log lacks"):
        asyncio.run(_check_chain(local.cluster, Authority(local.cluster)))

    # After a power cut no node has a version, and only the workers' disks know of one.
    workers = [it.name for it in local.cluster.workers]
    for name in (*RELAYS, *workers):
        local.stop(name)
    for name in (*RELAYS, *workers):
        local.start(name, wait=False)
    _assert_retire_heeds(local, "gone backwards")
    found = asyncio.run(read_fleet_status(local.cluster))
    assert any("refusing the log" in risk.detail for risk in found.risks)
    assert any("gone backwards" in it for it in Awaited(lost_workers=0).reasons(found, waited_s=0))

    train(local, size_bytes=1_000_000).publish(2)  # The other log has now gone further.
    _assert_retire_heeds(local, "begun anew")


def _assert_retire_heeds(local: LocalCluster, refusal: str) -> None:
    def is_refused() -> bool:
        workers = asyncio.run(read_fleet_status(local.cluster)).workers
        return all(refusal in str(it.reason) for it in workers)

    wait_until(is_refused, refusal)
    with pytest.raises(BadConfig, match="another log"):
        asyncio.run(_check_chain(local.cluster, Authority(local.cluster)))


def test_no_key_is_retired_while_the_stores_run_without_their_disks(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, workers=0, settings=QUICK)
    train(local, size_bytes=1_000_000).publish()
    for name in STORES:
        local.wipe(name)
    for name in STORES:
        local.start(name, wait=False)
    wait_until(lambda: all(local.probe(name).answers("/readyz") for name in STORES))
    with pytest.raises(BadConfig, match="lack version 1"):
        asyncio.run(_check_chain(local.cluster, Authority(local.cluster)))
    assert asyncio.run(_check_chain(local.cluster, Authority(local.cluster), force=True)) == []
