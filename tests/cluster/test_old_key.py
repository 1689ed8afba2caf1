"""A trainer whose machine was left out when the new keys were copied."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.cluster.kit import QUICK, Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.errors import Forbidden, Unavailable
from weightrelay.publisher.restore import restore
from weightrelay.store.replicator import Replicator

STORES = ("store-1", "store-2", "store-3")


def test_no_version_is_signed_with_an_older_key_than_the_one_before(
    launch: Launch, train: Train
) -> None:
    """`rotate retire` may have found the chain free of that key, and be about to drop it."""
    local, new = launch(regions=0, settings=QUICK), Ed25519PrivateKey.generate()
    with (local.dir / "keys/trust/trainer.pub").open("a") as trusted:
        print(new.public_key().public_bytes_raw().hex(), file=trusted)
    for name in STORES:
        local.stop(name)
        local.start(name)
    key = local.dir / "keys/trainer/signing.key"
    old, trainer = key.read_text(), train(local, size_bytes=1_000_000)
    trainer.publish()

    key.write_text(new.private_bytes_raw().hex())
    trainer.restart()
    trainer.publish()
    wait_until(lambda: all(local.status(name)["version"] == 2 for name in STORES))

    key.write_text(old)
    trainer.restart()
    with pytest.raises(Forbidden, match="older key"):
        trainer.publish()
    with pytest.raises(Forbidden, match="older key"):
        asyncio.run(restore(local.cluster))

    key.write_text(new.private_bytes_raw().hex())
    assert asyncio.run(restore(local.cluster)).labels["restored_from"] == "2"


def test_in_a_rotation_only_a_keyframe_does_without_a_head_that_is_out_of_reach() -> None:
    """It may be replacing a head that is lost, while the third store is down."""
    store, head = Mock(_keys=Mock(is_rotating=True)), Mock(version=1)
    store._cache.manifest = AsyncMock(side_effect=Unavailable("out of reach"))
    asyncio.run(Replicator.check_key(store, Mock(version=2, base=None), head))
    with pytest.raises(Unavailable):
        asyncio.run(Replicator.check_key(store, Mock(version=2, base=head), head))
