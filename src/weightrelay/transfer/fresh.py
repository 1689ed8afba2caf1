"""This module caches in memory the pieces that a store has just written.

Subscribers request a whole delta within a second or two. Without the cache, each read would queue
for a thread behind that delta's writes, hash the piece again, and then wait for the busy event
loop.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncGenerator, Sequence
from itertools import takewhile

from weightrelay.codec.piece import Item
from weightrelay.protocol.timing import TIMING
from weightrelay.transfer.uploader import Read, ReadMore, in_blocks, read_no_more

_MOST_BYTES = 256 << 20


class Fresh:
    def __init__(self, read: Read, read_more: ReadMore = read_no_more) -> None:
        self._read, self._read_more = read, read_more
        self._items: dict[Item, bytes | memoryview] = {}
        self._readers = Counter[Item]()
        self._size_bytes = 0

    def put(self, item: Item, data: bytes | memoryview, readers: int = 1) -> None:
        """Caches an item until it has been read `readers` times or times out, if there is room."""
        if readers and item not in self._items and self._size_bytes + len(data) <= _MOST_BYTES:
            self._items[item], self._readers[item] = data, readers
            self._size_bytes += len(data)
            asyncio.get_running_loop().call_later(TIMING.deadline_s, self._drop, item)

    async def read(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        data = self._take(item)
        async with contextlib.aclosing(in_blocks(data) if data else self._read(item)) as blocks:
            async for block in blocks:
                yield block

    async def read_more(self, items: Sequence[Item], room_bytes: int) -> list[memoryview]:
        if items[0] not in self._items:
            unheld = [*takewhile(lambda item: item not in self._items, items)]
            return await self._read_more(unheld, room_bytes)
        found = []
        for item in items:
            if not (data := self._items.get(item)) or (room_bytes := room_bytes - len(data)) < 0:
                break
            found.append(memoryview(data))
            self._take(item)
        return found

    def _take(self, item: Item) -> bytes | memoryview | None:
        data = self._items.get(item)
        self._readers[item] -= 1
        if self._readers[item] <= 0:
            self._drop(item)
        return data

    def _drop(self, item: Item) -> None:
        self._size_bytes -= len(self._items.pop(item, b""))
        del self._readers[item]
