"""The pieces that a store has just written, kept in memory for those who are about to ask for them.

They ask for a whole delta within a second or two. Each read from the disk would wait for a thread
behind the writes of that delta, hash the piece again, and then wait for the node's busy loop.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncGenerator

from weightrelay.codec.piece import Item
from weightrelay.protocol.timing import TIMING
from weightrelay.transfer.uploader import Read, in_blocks

_MOST_BYTES = 256 << 20


class Fresh:
    def __init__(self, read: Read) -> None:
        self._read = read
        self._items: dict[Item, bytes | memoryview] = {}
        self._readers = Counter[Item]()
        self._size_bytes = 0

    def put(self, item: Item, data: bytes | memoryview, readers: int = 1) -> None:
        """It is kept until that many have read it, if there is room and they are quick."""
        if readers and item not in self._items and self._size_bytes + len(data) <= _MOST_BYTES:
            self._items[item], self._readers[item] = data, readers
            self._size_bytes += len(data)
            asyncio.get_running_loop().call_later(TIMING.deadline_s, self._drop, item)

    async def read(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        data = self._items.get(item)
        self._readers[item] -= 1
        if self._readers[item] <= 0:
            self._drop(item)
        async with contextlib.aclosing(in_blocks(data) if data else self._read(item)) as blocks:
            async for block in blocks:
                yield block

    def _drop(self, item: Item) -> None:
        self._size_bytes -= len(self._items.pop(item, b""))
        del self._readers[item]
