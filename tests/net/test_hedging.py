import asyncio
from types import SimpleNamespace
from typing import cast

import pytest

from weightrelay.errors import Unavailable
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources


def sources(*addresses: str) -> Sources:
    return Sources(cast(Client, SimpleNamespace(cluster=None)), lambda _: addresses)


@pytest.mark.parametrize("order", [("flaky", "frozen"), ("frozen", "flaky")])
def test_a_node_that_fails_is_asked_again_while_another_is_frozen(order: tuple[str, str]) -> None:
    asked: list[str] = []

    async def ask(address: str) -> str:
        asked.append(address)
        if address == "frozen":
            await asyncio.Event().wait()
        if asked.count(address) < 3:
            raise Unavailable("the connection broke")
        return address

    answer = sources(*order).hedged(ask, hedge_s=0.01)
    assert asyncio.run(asyncio.wait_for(answer, 30)) == "flaky"
    assert asked.count("frozen") == 1


def test_it_gives_up_once_every_node_has_failed() -> None:
    async def ask(address: str) -> str:
        raise Unavailable(address)

    with pytest.raises(Unavailable, match="a; b"):
        asyncio.run(sources("a", "b").hedged(ask, hedge_s=60))
