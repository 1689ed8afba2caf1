"""A relay's share of the link, as the other relays of its region come and go."""

import asyncio
import math
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.config import Cluster, RegionNode, Settings, StoreNode
from weightrelay.protocol.announcements import ALL, ItemSet, Series
from weightrelay.protocol.sources import ACROSS_LINK
from weightrelay.relay.link import Link
from weightrelay.transfer.fetcher import Fetcher, Presence

SERIES = Series(Attempt(1, 1, 1))


def first_of_relays(count: int, lease_s: float = 15, followers: int = 0) -> Link:
    relays = [RegionNode(name=f"r{n}", address=f"r{n}:1", region="eu") for n in range(count)]
    stores = [StoreNode(name="store", address="store:1")]
    settings = Settings(cutoff_s=lease_s, link_limit_mbit_per_s={"eu": 80})
    cluster = Cluster(cluster="link", etcd=[], settings=settings, stores=stores, relays=relays)
    client: Any = SimpleNamespace(cluster=cluster)
    siblings = Mock(count_settled=lambda: followers, crossing=ItemSet())
    return Link(cluster, relays[0], client, AsyncMock(), Mock(), ItemSet(), Mock(), siblings)


@pytest.mark.parametrize(
    ("sibling", "followers", "crossings"),
    [(Presence.UNKNOWN, 1, 0), (Presence.UP, 0, 0), (Presence.UP, 1, 4), (Presence.DOWN, 0, 8)],
)
def test_it_crosses_for_a_sibling_s_share_only_if_that_is_known_to_be_down(
    monkeypatch: pytest.MonkeyPatch, sibling: Presence, followers: int, crossings: int
) -> None:
    monkeypatch.setattr(Fetcher, "presence_of", lambda _, it: sibling if it == "r1:1" else None)
    scheduler = first_of_relays(2, followers=followers).scheduler
    scheduler.connected("store:1", ACROSS_LINK)
    scheduler.announced("store:1", SERIES, 0xFF)
    scheduler.want(SERIES, 0xFF, 0.0, is_awaited=True)
    crossed = []
    while requests := scheduler.requests(0.0):
        crossed += requests
        for store, item in requests:
            scheduler.delivered(store, item, 1, 0.0)
    assert len(crossed) == crossings


@pytest.mark.parametrize(
    ("relays", "is_distrusted"), [(1, False), (2, False), (3, False), (2, True)]
)
def test_relays_share_the_limit_and_save_none_of_it_up(
    monkeypatch: pytest.MonkeyPatch, relays: int, is_distrusted: bool
) -> None:
    link, clock = first_of_relays(relays), SimpleNamespace(now_s=1000.0)
    if is_distrusted:
        link._distrusted_until_s["r1:1"] = math.inf

    async def sleep(duration_s: float) -> None:
        clock.now_s += max(duration_s, 0)

    async def cross_a_gigabyte() -> None:
        for index in range(1000):
            await link._accept(
                "store:1", PieceName(SERIES.attempt, index), memoryview(bytes(1_000_000))
            )

    monkeypatch.setattr("weightrelay.relay.link.now_s", lambda: clock.now_s)
    monkeypatch.setattr(asyncio, "sleep", sleep)
    asyncio.run(cross_a_gigabyte())
    assert 75e6 < relays * 8e9 / (clock.now_s - 1000) < 80e6 / 1.045


@pytest.mark.parametrize("relays", [1, 2])
def test_a_relay_gives_up_its_share_only_if_another_can_take_it(
    monkeypatch: pytest.MonkeyPatch, relays: int
) -> None:
    monkeypatch.setattr(Fetcher, "presence_of", lambda *_: Presence.UP)
    monkeypatch.setattr("weightrelay.protocol.yielding.Yielding.is_on", True)
    link = first_of_relays(relays, followers=relays - 1)
    assert bool(link._owned(SERIES)) == (relays == 1)


@pytest.mark.parametrize("pending", [0, ALL])
def test_a_sibling_that_caused_stalls_is_believed_again_once_this_relay_has_caught_up(
    monkeypatch: pytest.MonkeyPatch, pending: int
) -> None:
    monkeypatch.setattr(Fetcher, "presence_of", lambda *_: Presence.UP)
    link = first_of_relays(2)
    link._distrusted_until_s["r1:1"] = math.inf
    link.scheduler.want(SERIES, 0xFF, 0.0, is_awaited=True)
    link._review_distrust()
    assert "r1:1" in link.scheduler.link.siblings.distrusted
    link.scheduler.want(SERIES, 0, 0.0, is_awaited=False)
    link.scheduler.want(Series(Attempt(2, 1, 1)), pending, 0.0, is_awaited=False)
    link._review_distrust()
    assert not link.scheduler.link.siblings.distrusted


@pytest.mark.parametrize(("lease_s", "given_up"), [(2, ["store:1"]), (15, [])])
def test_a_frozen_store_is_given_up_within_a_short_lease(
    lease_s: float, given_up: list[str]
) -> None:
    scheduler = first_of_relays(1, lease_s).scheduler
    scheduler.connected("store:1", ACROSS_LINK)
    scheduler.announced("store:1", SERIES, 0xFF)
    scheduler.want(SERIES, 0xFF, 0.0, is_awaited=True)
    assert scheduler.requests(0.0)
    assert scheduler.tick(1.25).to_disconnect == given_up
