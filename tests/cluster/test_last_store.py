"""With two stores down, the third signs no read of the head, whatever etcd says."""

import asyncio
import base64
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from tests.cluster.kit import Train, Trainer, cli
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.errors import BadLog, Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.storage.stores import Stores

MEMBERS = ("etcd-1", "etcd-2", "etcd-3")


@pytest.fixture
def trainer(launch: Launch, train: Train) -> Trainer:
    trainer = train(launch(regions=0), size_bytes=1_000_000)
    trainer.publish(3)
    return trainer


def vouched_version(local: LocalCluster) -> int | None:
    async def read() -> int:
        async with Client(local.cluster, Keyring(local.cluster, Role.RELAY)) as client:
            return (await Stores(local.cluster, client).read_head()).version

    try:
        return asyncio.run(read())
    except (Unavailable, BadLog):
        return None


@contextmanager
def last_store_asleep(local: LocalCluster) -> Iterator[None]:
    assert vouched_version(local) == 3
    local.pause("store-1")
    time.sleep(local.cluster.settings.min_publish_interval_s)
    yield
    for store in ("store-2", "store-3"):
        local.kill(store)
    local.resume("store-1")


def assert_it_reads_and_will_not_vouch(local: LocalCluster) -> None:
    def etcd_has_a_majority() -> bool:
        with suppress(Unavailable):
            return bool(local.probe(MEMBERS[-1]).ask("/v3/kv/range", {"key": "AA=="}))
        return False

    def has_read() -> bool:
        """A thawed member may show it the lost commit first, and then it knows outright."""
        status = local.status("store-1")
        return status["state"] == "up" or "has gone backwards" in str(status["reason"])

    wait_until(etcd_has_a_majority)
    wait_until(has_read)
    assert [vouched_version(local) for _ in range(2)] == [None, None]


def test_it_says_why_it_refuses_and_vouches_again_with_a_second_store(trainer: Trainer) -> None:
    local = trainer.local
    with last_store_asleep(local):
        trainer.publish()
        local.kill("etcd-1")
    assert_it_reads_and_will_not_vouch(local)
    said = "no second store answers store-1, and a lone store signs no read of the head"
    wait_until(lambda: said in cli("status", "--json", "--config", local.config_path).stdout)
    local.start("store-2")
    wait_until(lambda: vouched_version(local) == 4, timeout_s=20)


def test_it_does_not_if_two_were_rolled_back_beside_a_frozen_one(
    trainer: Trainer, tmp_path: Path
) -> None:
    local, rolled_back = trainer.local, MEMBERS[1:]
    with last_store_asleep(local):
        for member in MEMBERS:
            local.pause(member)
        for member in rolled_back:
            shutil.copytree(local.data_dir(member), tmp_path / member)
        for member in rolled_back:
            local.resume(member)
        trainer.publish()
        for member in rolled_back:
            local.kill(member)
            shutil.rmtree(local.data_dir(member))
            shutil.move(tmp_path / member, local.data_dir(member))
        for member in rolled_back:
            local.start(member, wait=False)
        local.resume(MEMBERS[0])
    assert_it_reads_and_will_not_vouch(local)


def test_it_does_not_if_an_old_record_was_put_back(trainer: Trainer) -> None:
    local, etcd = trainer.local, trainer.local.probe("etcd-1")
    key = base64.b64encode(f"/weightrelay/{local.cluster.cluster}/state".encode()).decode()
    with last_store_asleep(local):
        [old] = etcd.ask_json("/v3/kv/range", {"key": key})["kvs"]
        trainer.publish()
        etcd.ask("/v3/kv/put", {"key": key, "value": old["value"]})
    assert_it_reads_and_will_not_vouch(local)
