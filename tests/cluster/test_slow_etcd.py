"""Members of etcd, and stores, that are slow and not dead."""

import asyncio
import contextlib
import json
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

import aiohappyeyeballs
import pytest

from tests.conftest import Launch
from weightrelay.errors import Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.log.etcd import Log
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.log.slow_members import PROMPT_S, SlowMembers
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of
from weightrelay.storage.stores import Stores, ask_head
from weightrelay.store.reader import Reader

MEMBERS = ("etcd-1", "etcd-2", "etcd-3")


@pytest.fixture
def local(launch: Launch) -> LocalCluster:
    return launch(regions=0)


def leads(local: LocalCluster, name: str) -> bool:
    status: Any = local.status(name)
    return bool(status.get("leader") == status["header"]["member_id"])


class LateReplies(Client):
    slow: tuple[str, ...] = ()

    def apart(self, address: str) -> Any:
        post = super().apart(address)

        async def ask(path: str, body: bytes, **more: Any) -> bytearray:
            reply = await post(path, body, **more)
            await asyncio.sleep(1.1 * PROMPT_S if address in self.slow else 0)
            return reply

        return ask


def test_a_store_that_gets_no_prompt_read_has_a_slow_leader_hand_over(
    local: LocalCluster, tmp_path: Path
) -> None:
    leader = next(name for name in MEMBERS if leads(local, name))

    async def until_replaced() -> None:
        while leads(local, leader):
            await asyncio.sleep(0.1)

    async def watch() -> None:
        cluster = local.cluster
        async with LateReplies(cluster, Keyring(cluster, Role.STORE)) as client:
            client.slow, watcher = (local.address(leader),), SlowMembers(cluster, client)
            mark, stores = HighWaterMark(cluster.cluster, tmp_path), Stores(cluster, client)
            reader = Reader("store", cluster.settings, Log(cluster, client), mark, stores, watcher)
            watching = forever("watch", reader.watch_the_leader)
            async with asyncio.timeout(60):
                await first_of(watcher.watch(), watching, until_replaced())

    asyncio.run(watch())


@pytest.mark.parametrize(
    ("slow", "followed", "is_asked"),
    [
        ("a", "aa", True),
        ("a", "bb", False),
        ("a", "ab", False),
        ("ab", "a", False),
        ("", "", False),
    ],
)
def test_a_leader_is_asked_to_hand_over_only_if_a_prompt_majority_wait_for_it(
    slow: str, followed: str, is_asked: bool
) -> None:
    answers = [json.dumps({"header": {}, "leader": leader}) for leader in followed]
    client = Mock(cluster=Mock(etcd=list("abc")), ask=AsyncMock(side_effect=answers))
    members = {
        it: AsyncMock(member=it, address=it, is_slow=it in slow, is_prompt=it not in slow)
        for it in "abc"
    }
    watcher: Any = SlowMembers(Mock(), client)
    watcher._probe_of = members.get
    asyncio.run(watcher.replace_slow_leader())
    assert [it for it in "abc" if members[it].hand_over.called] == ["a"] * is_asked


@pytest.mark.parametrize("name", ["etcd-1", "store-1"])
def test_a_node_that_is_late_with_a_read_is_given_no_handshake_to_do(
    local: LocalCluster, name: str
) -> None:
    """It may be late for want of CPU, and each would make it later still."""
    cluster, address = local.cluster, local.address(name)

    async def read(client: Client, timeout_s: float) -> None:
        if name in MEMBERS:
            await Log(cluster, client).troubles(timeout_s)
        else:
            await ask_head(client, address, bytes(32), timeout_s)

    async def count_connections() -> int:
        async with Client(cluster, Keyring(cluster, Role.STORE)) as client:
            await read(client, 60)
            with patch.object(
                aiohappyeyeballs, "start_connection", wraps=aiohappyeyeballs.start_connection
            ) as connect:
                local.pause(name)
                with contextlib.suppress(Unavailable):
                    await read(client, 0.2)
                local.resume(name)
                await asyncio.gather(*client._lingering, return_exceptions=True)
                await read(client, 60)
            return connect.call_count

    assert asyncio.run(count_connections()) == 0
