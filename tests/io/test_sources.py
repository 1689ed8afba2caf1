import asyncio
from types import SimpleNamespace
from typing import cast

import pytest

from weightrelay.errors import Unavailable
from weightrelay.io.net.client import Client
from weightrelay.io.net.sources import Sources


def sources(*addresses: str) -> Sources:
    return Sources(cast(Client, SimpleNamespace(cluster=None)), lambda _: addresses)


def test_a_node_that_failed_once_is_asked_again_while_another_is_frozen() -> None:
    asked: list[str] = []

    async def ask(address: str) -> str:
        asked.append(address)
        if address == "frozen":
            await asyncio.Event().wait()
        if asked.count(address) == 1:
            raise Unavailable("the connection broke")
        return address

    race = sources("flaky", "frozen").race(ask, hedge_s=0.01)
    assert asyncio.run(asyncio.wait_for(race, 30)) == "flaky"


def test_a_race_ends_once_every_node_has_failed() -> None:
    async def ask(address: str) -> str:
        raise Unavailable(address)

    with pytest.raises(Unavailable, match="a; b"):
        asyncio.run(sources("a", "b").race(ask, hedge_s=60))
