"""This module reads or encodes large pieces ahead, while earlier replies are being sent.

A connection answers one request at a time, and a keyframe's piece takes longer to prepare than to
send. Without read-ahead, a new worker's connection would be mostly idle. See journal/joins.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable

from weightrelay.codec.piece import Item
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.tasks import mark_seen
from weightrelay.transfer.uploader import Read

_MOST_PREPARED = 8  # This limit is for all connections together.

_Blocks = list[tuple[memoryview, bool]]


class ReadAhead:
    def __init__(self, read: Read, is_slow: Callable[[Item], bool]) -> None:
        self._read, self._is_slow = read, is_slow
        self._prepared: dict[Item, asyncio.Task[_Blocks]] = {}

    def prepare(self, item: Item) -> None:
        """Starts reading a slow item in the background. This is for `Uploader.on_request`."""
        has_room = len(self._prepared) < _MOST_PREPARED
        if has_room and item not in self._prepared and self._is_slow(item):
            self._prepared[item] = task = asyncio.create_task(self._read_whole(item))
            task.add_done_callback(mark_seen)
            # Drop the result after a while, since the subscriber may freeze or disconnect.
            asyncio.get_running_loop().call_later(TIMING.stall_s, self._prepared.pop, item, None)

    async def read(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        if prepared := self._prepared.pop(item, None):
            for block in await prepared:
                yield block
            return
        async with contextlib.aclosing(self._read(item)) as blocks:
            async for block in blocks:
                yield block

    async def _read_whole(self, item: Item) -> _Blocks:
        async with contextlib.aclosing(self._read(item)) as blocks:
            return [block async for block in blocks]
