"""The trainer's new key arrives just before a publish, or in the midst of one."""

import asyncio
import shutil
from typing import Any
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.cluster.kit import Trainer, cli, files_of
from tests.conftest import Launch
from tests.stored import Stored
from tests.waiting import wait_until
from weightrelay.codec import envelope
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.authority import Authority
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role, is_signed_by
from weightrelay.protocol.manifest import Manifest

WORKER = "us-worker-1"


def trust_new_keys(local: LocalCluster) -> Authority:
    authority = Authority(local.cluster)
    authority.add_generation()
    restart(local, "etcd-1", "etcd-2", "etcd-3", "store-1", "store-2", "store-3")
    return authority


def restart(local: LocalCluster, *names: str) -> None:
    """A node that has just started surely has the keys that are on its disk."""
    for name in names:
        local.kill(name)
    for name in names:
        local.start(name)
    for name in names:
        path = "/health" if name.startswith("etcd") else "/healthz"
        wait_until(lambda: local.probe(name).answers(path), name)  # noqa: B023


def has_newest_signature(authority: Authority, path: Stored) -> bool:
    sealed = envelope.unseal(path.read_bytes(), path.name)
    return is_signed_by([authority.newest_trainer_key()], sealed.body_hash, sealed.signature)


def test_a_publish_that_begins_after_the_switch_is_signed_with_the_new_key(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    local = launch()
    authority = trust_new_keys(local)
    monkeypatch.setattr("weightrelay.net.keyring._RECHECK_S", 3600)  # The regular look comes late.
    trainer = Trainer(local, 500_000)
    with trainer.publisher:
        authority.issue()
        trainer.publish()
    files = [path for node in local.cluster.stores for path in files_of(local, node.name, 1)]
    assert files and all(has_newest_signature(authority, path) for path in files)


def test_a_worker_starts_from_a_keyframe_whose_pieces_a_retired_key_signed(launch: Launch) -> None:
    local = launch()
    authority, trainer = trust_new_keys(local), Trainer(local, 500_000)
    local.kill(WORKER)
    make = Manifest.make

    def switch_and_make(*arguments: Any) -> Manifest:
        """By now every piece has been signed."""
        authority.issue()
        trainer.publisher._keys.renew()
        return make(*arguments)

    with trainer.publisher, patch.object(Manifest, "make", switch_and_make):
        trainer.publish()
    files = [path for node in local.cluster.stores for path in files_of(local, node.name, 1)]
    signed = {(path.name == "manifest", has_newest_signature(authority, path)) for path in files}
    assert signed == {(True, True), (False, False)}
    authority.retire()
    restart(local, "etcd-1", "etcd-2", "etcd-3")
    local.start(WORKER)
    trainer.assert_served(1)


def test_a_kept_version_outlasts_its_key_and_that_key_signs_nothing_more(launch: Launch) -> None:
    local = launch()
    config, leaked = f"--config={local.config_path}", Keyring(local.cluster, Role.TRAINER)
    trainer = Trainer(local, 500_000)
    with trainer.publisher:
        kept = trainer.publish(2)
        trainer.publisher.keep(kept.number)
        trust_new_keys(local).issue()
        trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
    for words in (["prune"], ["rotate", "retire"], ["rotate", "trust"]):
        result = cli(*words, config)
        assert result.returncode == 0, result.stderr

    local.wipe("store-1")
    restart(local, "store-1", "store-2", "store-3")
    assert cli("wait", "--timeout=100", config).returncode == 0
    assert files_of(local, "store-1", 1)
    assert kept.hash in cli("export", "--version=2", "-o", local.dir / "kept", config).stdout
    with pytest.raises(Corrupt):
        Keyring(local.cluster, Role.WORKER).verify_trainer(bytes(32), leaked.sign(bytes(32)))


def test_a_kept_connection_is_not_used_once_its_server_s_key_is_retired(launch: Launch) -> None:
    local = launch(regions=0)
    shutil.copytree(local.dir / "keys", local.dir / "elsewhere/keys")
    cluster = replace(local.cluster, root_dir=str(local.dir / "elsewhere"), source=None)
    authority, keys = Authority(cluster), Keyring(cluster, Role.OPERATOR)

    async def ask_before_and_after() -> None:
        async with Client(cluster, keys) as client:
            await client.request(cluster.stores[0].address, "GET", "/status", timeout_s=30)
            for step in (authority.add_generation, authority.issue, authority.retire, keys.renew):
                step()
            with pytest.raises(WeightRelayError, match="certificate"):
                await client.request(cluster.stores[0].address, "GET", "/status", timeout_s=30)

    asyncio.run(ask_before_and_after())
