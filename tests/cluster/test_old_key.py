"""A trainer whose machine was left out when the new keys were copied."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.cluster.kit import QUICK, Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.errors import Forbidden, Missing, Unavailable
from weightrelay.operations.restore import restore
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


def _check_key(
    generation: int, *, is_keyframe: bool, failure: Exception | None, own_generation: int = 2
) -> None:
    """With no `failure` to get the head's manifest, the log is empty."""
    keys = Mock(is_rotating=True, generation=own_generation, generation_of=lambda *_: generation)
    store, head = Mock(_keys=keys), Mock(version=1) if failure else None
    store._cache.manifest = AsyncMock(side_effect=failure)
    new = Mock(version=2, base=None if is_keyframe else head)
    asyncio.run(Replicator.check_key(store, new, head))


@pytest.mark.parametrize("own", [1, 2])
def test_in_a_rotation_only_a_keyframe_does_without_a_head_that_is_out_of_reach(own: int) -> None:
    """It may be replacing a head that is lost, while the third store is down."""
    _check_key(own, is_keyframe=True, failure=Unavailable("out of reach"), own_generation=own)
    with pytest.raises(Unavailable):
        _check_key(own, is_keyframe=False, failure=Unavailable("out of reach"), own_generation=own)


@pytest.mark.parametrize("failure", [Unavailable("out of reach"), Missing("lost"), None])
def test_a_keyframe_under_an_old_key_is_refused_though_the_head_is_out_of_reach(
    failure: Exception | None,
) -> None:
    with pytest.raises(Forbidden, match="older key"):
        _check_key(1, is_keyframe=True, failure=failure)


def test_the_first_version_is_not_signed_with_an_older_key_than_the_stores_have(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=QUICK)
    new = {role: Ed25519PrivateKey.generate() for role in ("trainer", "store")}
    for role, key in new.items():
        with (local.dir / f"keys/trust/{role}.pub").open("a") as trusted:
            print(key.public_key().public_bytes_raw().hex(), file=trusted)
    (local.dir / "keys/store/signing.key").write_text(new["store"].private_bytes_raw().hex())
    for name in STORES:
        local.stop(name)
        local.start(name)
    trainer = train(local, size_bytes=1_000_000)
    with pytest.raises(Forbidden, match="older key than the stores have"):
        trainer.publish()
    (local.dir / "keys/trainer/signing.key").write_text(new["trainer"].private_bytes_raw().hex())
    trainer.restart()
    assert trainer.publish().number == 1
