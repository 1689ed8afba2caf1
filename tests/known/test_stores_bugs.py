"""The stores' open bugs."""

import asyncio
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.cluster.kit import Trainer
from tests.deploy.programs import program
from tests.known.test_open_bugs import BugShows
from tests.simulation.fleet import STORES
from tests.simulation.test_disks import _prune
from tests.simulation.test_returning_relays import _apart, _started
from tests.waiting import wait_until
from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.errors import Missing, Unavailable
from weightrelay.local import s3
from weightrelay.local.folder import write_config
from weightrelay.local.launcher import LocalCluster
from weightrelay.storage.bucket import BucketBlobStore
from weightrelay.storage.export import export


def _publishes_after_one_chain_has_filled_the_disks() -> bool:
    with _started(keyframe_every=3) as fleet:
        fleet.limits_bytes |= dict.fromkeys(STORES, fleet.used_bytes(STORES[0]) * 3 // 2)
        fleet.orders += 100
        assert fleet.world.run_until(lambda: fleet.times_without_room, 600)
        head = fleet.ledger.head
        _prune(fleet)
        return fleet.world.run_until(lambda: fleet.ledger.head > head, 10)


@pytest.mark.xfail(strict=True, raises=BugShows, reason="H33: K60, J31")
def test_stores_that_one_chain_has_filled_go_on_without_more_room() -> None:
    if not _apart(_publishes_after_one_chain_has_filled_the_disks):
        raise BugShows


@pytest.mark.xfail(strict=True, raises=BugShows, reason="S28: K51")
def test_the_bucket_s_keys_alone_do_not_give_the_weights() -> None:
    bucket, weights = Mock(), bytes(range(256))
    BucketBlobStore(bucket).put(PieceName(Attempt(1, 1, 1), 0), envelope.seal([weights]))
    if weights in bucket.put.call_args.args[1]:
        raise BugShows


@pytest.mark.xfail(strict=True, raises=BugShows, reason="stores announce only their disks")
def test_a_region_exports_a_version_that_only_the_bucket_has(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    program("weed")
    for variable, value in s3.CREDENTIALS.items():
        monkeypatch.setenv(variable, value)
    with LocalCluster(tmp_path, 1, 0, relays=1, bucket="local") as local:
        cluster, stores = local.cluster, [it.name for it in local.cluster.stores]
        local.kill("us-relay-1")
        trainer = Trainer(local, 10_000_000)
        with trainer.publisher:
            first = trainer.publish()
            trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
        small = replace(cluster.settings, disk_limit_bytes=11_000_000)
        write_config(local.config_path, replace(cluster, settings=small))
        for name in stores:
            local.wipe(name)
        for name in (*stores, "us-relay-1"):
            local.start(name)
        wait_until(lambda: all(local.status(it)["lacks_room_for_older"] for it in stores))
        assert asyncio.run(export(cluster, 1, tmp_path / "at-stores")).hash == first.hash
        try:
            asyncio.run(export(cluster, 1, tmp_path / "in-region", region="us"))
        except (Missing, Unavailable) as error:
            raise BugShows from error
