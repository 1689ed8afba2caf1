"""0.2.0 stored the sum of the numbers that its restores had skipped, and not where they were."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.cluster.kit import QUICK, Train
from tests.conftest import Launch
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.operations.restore import restore
from weightrelay.storage.chain import NotKept
from weightrelay.storage.stores import Stores


def test_only_the_manifests_say_which_numbers_are_versions(launch: Launch, train: Train) -> None:
    local = launch(regions=0, settings=replace(QUICK, keyframe_every=20))
    trainer = train(local, size_bytes=1_000_000)
    hashes = [trainer.publish().hash for _ in range(3)]
    for store in local.cluster.stores:  # as if a trainer had died at version 4
        (local.data_dir(store.name) / "attempts/4-99-0000000000000001").mkdir(parents=True)

    async def look() -> None:
        assert (await restore(local.cluster)).version == 5
        async with Client(local.cluster, Keyring(local.cluster, Role.TRAINER)) as client:
            stores = Stores(local.cluster, client)
            state = replace(await stores.quorum_read(30), skipped=3)
            assert [(await stores.find_kept(state, it))[0].hash for it in (1, 2, 3)] == hashes
            with pytest.raises(NotKept, match="a restore skipped version 4"):
                await stores.find_kept(state, 4)
            await stores.close()

    asyncio.run(look())
