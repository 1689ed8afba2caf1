"""A relay whose sibling is first in a piece's order, and has asked a store for it too early."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.config import Cluster, RegionNode, StoreNode
from weightrelay.errors import Missing
from weightrelay.relay.link import Link

RELAYS = [RegionNode(name=name, address=f"{name}:1", region="eu") for name in ("first", "second")]
STORES = [StoreNode(name="store", address="store:1")]
PIECE = PieceName(Attempt(1, 1, 1), 1)


@pytest.mark.parametrize(
    ("is_due", "refusals", "crossings"), [(False, 1, 0), (True, 1, 0), (True, 9, 1)]
)
def test_it_crosses_only_if_the_sibling_goes_on_lacking_what_is_due(
    monkeypatch: pytest.MonkeyPatch, is_due: bool, refusals: int, crossings: int
) -> None:
    sibling, cross = AsyncMock(side_effect=[*[Missing("not yet")] * refusals, None]), AsyncMock()
    monkeypatch.setattr("weightrelay.relay.siblings.get_item", sibling)
    monkeypatch.setattr(Link, "_cross", cross)
    cluster = Cluster(cluster="link", etcd=["etcd:1"], stores=STORES, relays=RELAYS)
    client: Any = SimpleNamespace(cluster=cluster, is_suspect=lambda _: False)
    link = Link(cluster, RELAYS[1], client, lambda _: is_due)
    with nullcontext() if is_due else pytest.raises(Missing):
        asyncio.run(link.fetch(PIECE, 1000, lambda _: None))
    assert cross.await_count == crossings


def test_a_sibling_that_was_down_is_probed_before_the_next_version() -> None:
    cluster = Cluster(cluster="link", etcd=["etcd:1"], stores=STORES, relays=RELAYS)
    client: Any = SimpleNamespace(cluster=cluster, is_suspect=Mock(return_value=True))
    asyncio.run(Link(cluster, RELAYS[1], client, lambda _: True).watch_siblings())
    client.is_suspect.assert_any_call("first:1")
