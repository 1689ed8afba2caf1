"""A store asks no more nodes while all of them are slow."""

import asyncio
from unittest.mock import Mock

from weightrelay.log.etcd import Log


def test_members_that_are_all_slow_are_no_longer_raced() -> None:
    asked: list[str] = []

    async def ask(address: str, *_: object, **__: object) -> bytes:
        asked.append(address)
        await asyncio.sleep(0.3)
        return b'{"header": {"cluster_id": "1", "member_id": "%s"}}' % address.encode()

    async def read_often() -> None:
        cluster = Mock(cluster="test", etcd=["a", "b", "c"])
        log = Log(cluster, Mock(cluster=cluster, ask=ask))
        for _ in range(4):
            asked.clear()
            await log.read()

    asyncio.run(read_often())
    assert len(asked) == 1
