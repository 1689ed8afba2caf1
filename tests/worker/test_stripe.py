"""A worker whose peers all deny it everything, under a relay that has no help to spare."""

import asyncio
from collections import Counter
from functools import partial
from types import SimpleNamespace
from typing import Any

import pytest

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.errors import Declined, Missing
from weightrelay.io.process.retries import forever
from weightrelay.io.process.tasks import first_of
from weightrelay.worker.fanout.stripe import Stripe
from weightrelay.worker.fanout.want import Want

PIECES = [PieceName(Attempt(1, 1, 1), index) for index in range(2)]


@pytest.fixture(autouse=True)
def virtual_time(monkeypatch: pytest.MonkeyPatch) -> None:
    clock, sleep = SimpleNamespace(now_s=0.0), asyncio.sleep

    async def tick(duration_s: float) -> None:
        clock.now_s += duration_s
        await sleep(0.001)

    monkeypatch.setattr(asyncio, "sleep", tick)
    time = SimpleNamespace(CLOCK_BOOTTIME=0, clock_gettime=lambda _: clock.now_s)
    monkeypatch.setattr("weightrelay.io.process.clock.time", time)


def test_it_insists_before_it_gives_up_and_does_not_wait_again_for_the_next_piece() -> None:
    declined = Counter[str]()

    async def offer(address: str, _method: str, path: str, **_: object) -> None:
        if address == "relay":
            declined[path] += 1
            raise Declined("too many are being helped")

    async def ask(feeder: str) -> str:
        if feeder != "relay":
            raise Missing("no")
        return feeder

    async def fetch(each: Stripe[str], item: Item) -> str:
        want = Want(
            item,
            ask,
            False,
            is_gift=lambda: False,
            is_awaited=lambda: True,
            is_expired=lambda: False,
        )
        return await first_of(each.fetch(want), forever("watch", each.watch))

    async def scenario() -> list[str]:
        relays: Any = SimpleNamespace(
            client=SimpleNamespace(ask=offer), addresses=["relay"], prefer=lambda _: None
        )
        stripes: list[Stripe[str]] = []
        make = partial(Stripe[str], relays, lambda _: ["feeder", "spare"], PIECES, stripes)
        stripes += [make(), make()]
        return [await fetch(*pair) for pair in zip(stripes, PIECES, strict=True)]

    assert asyncio.run(scenario()) == ["relay", "relay"]
    first, second = declined.values()
    assert first > second == 1
