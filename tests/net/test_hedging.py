import asyncio
from collections import Counter
from itertools import count
from types import SimpleNamespace
from typing import cast

import pytest

from weightrelay.errors import Unavailable
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.runtime.tasks import map_bounded


def sources(*addresses: str) -> Sources:
    client = SimpleNamespace(cluster=None, is_suspect=lambda _: False)
    return Sources(cast(Client, client), lambda _: addresses)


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


@pytest.mark.parametrize("width", [1, 6])
def test_a_slow_node_gets_little_of_a_load_that_is_shared(
    width: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes, asked, ticks = sources("slow", "a", "b"), Counter[str](), count()
    monkeypatch.setattr("weightrelay.net.hedging.now_s", lambda: next(ticks))

    async def ask(address: str) -> None:
        asked[address] += 1
        for _ in range(1000 if address == "slow" else 10):
            next(ticks)
            await asyncio.sleep(0)

    async def fetch(turn: int) -> None:
        await nodes.hedged(ask, hedge_s=None, turn=turn)

    asyncio.run(map_bounded(range(90), fetch, width=width))
    assert asked["slow"] <= 3 and min(asked["a"], asked["b"]) > 30
