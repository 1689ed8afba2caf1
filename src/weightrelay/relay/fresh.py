"""The pieces that have just crossed the link, kept in memory until a sibling has asked for them.

It asks for half of a delta within a second, on one connection. Each read from the disk would wait
for a thread, and then for this relay's busy loop.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator

from weightrelay.codec.piece import Item
from weightrelay.protocol.timing import TIMING
from weightrelay.transfer.uploader import Read, in_blocks

_MOST_BYTES = 256 << 20


class Fresh:
    def __init__(self, read: Read) -> None:
        self._read = read
        self._items: dict[Item, bytes | memoryview] = {}
        self._size_bytes = 0

    def put(self, item: Item, data: bytes | memoryview) -> None:
        if item not in self._items and self._size_bytes + len(data) <= _MOST_BYTES:
            self._items[item] = data
            self._size_bytes += len(data)
            asyncio.get_running_loop().call_later(TIMING.deadline_s, self._take, item)

    async def read(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        data = self._take(item)
        async with contextlib.aclosing(in_blocks(data) if data else self._read(item)) as blocks:
            async for block in blocks:
                yield block

    def _take(self, item: Item) -> bytes | memoryview:
        data = self._items.pop(item, b"")
        self._size_bytes -= len(data)
        return data
