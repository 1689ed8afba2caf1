"""A cluster with a bucket that an earlier release left goes on under this one."""

from pathlib import Path

import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import QUICK
from tests.cluster.stored.make import KEYFRAME_EVERY, matrices
from tests.cluster.test_stored_data import alone, assert_keeps_exactly, kept_in, stored
from tests.deploy.programs import program
from tests.waiting import wait_until
from weightrelay.local.launcher import LocalCluster

__all__ = ["alone", "stored"]  # fixtures


@pytest.mark.parametrize("stored", ["cd62d906-bucket"], indirect=True)
def test_an_old_bucket_has_every_kept_version_without_the_stores_disks(
    stored: Path, alone: None
) -> None:
    program("weed")
    kept, settings = kept_in(stored), replace(QUICK, keyframe_every=KEYFRAME_EVERY)
    with LocalCluster(stored / "cluster", 1, 1, settings, bucket="local") as local:
        local.wait_for_version(max(kept))
        assert_keeps_exactly(local, kept, kept.__getitem__)
        stores = [store.name for store in local.cluster.stores]
        for store in stores:
            local.wipe(store)
        for store in stores:
            local.start(store)
        wait_until(lambda: all(local.status(it)["state"] == "up" for it in stores))
        assert_keeps_exactly(local, kept, kept.__getitem__)
        with weightrelay.Publisher(local.config_path) as publisher:
            version = publisher.publish(matrices(20), begins_run=False)
        assert (version.number, version.keyframe) == (max(kept) + 1, False)
