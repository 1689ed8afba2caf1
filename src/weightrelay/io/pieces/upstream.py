"""Where a store or a relay gets what it lacks."""

from collections.abc import Callable
from typing import Protocol

from weightrelay.codec.piece import Item
from weightrelay.io.net.sources import Sources
from weightrelay.io.pieces.remote import get_item
from weightrelay.io.process.waiting import Budget


class Upstream(Protocol):
    async def fetch(self, item: Item, size_bytes: int, take: Callable[[bytearray], None]) -> None:
        """Calls `take`, in a thread, with each node's bytes until it doesn't raise Corrupt."""

    def fetches_alone(self, item: Item) -> bool:
        """Whether it gets this without a peer's help, so that a peer may safely wait for it."""


class Peers:
    """Nodes of the same role and region, asked only for what they hold."""

    def __init__(self, sources: Sources) -> None:
        self._sources = sources
        self._memory = Budget(96 << 20)

    async def fetch(self, item: Item, size_bytes: int, take: Callable[[bytearray], None]) -> None:
        client = self._sources.client
        async with self._memory.claim(size_bytes):
            await self._sources.in_turn(lambda peer: get_item(client, peer, item, take, held=""))

    def fetches_alone(self, item: Item) -> bool:
        return False
