"""Coded chunks on their way to the stores, and the memory that they may take.

Coding doesn't wait for the stores while what is coded fits in a small share of the weights' size.
A delta does, so the trainer gets its tensors back at the coder's pace. A keyframe doesn't.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping

from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.layout import Layout

_ROOM_BYTES, _ROOM_SHARE = 32 << 20, 0.03
# The room set aside for coding a span, as a share of it, follows what the last few took. If a delta
# were allowed a keyframe's, there would be room for fewer spans than there are threads.
_KEYFRAME_COST, _DELTA_COST = 1.5, 0.1
_COST_FADE = 0.9
_COPIES = 2  # A coding is in memory twice for a moment.


class Outbox:
    def __init__(self, layout: Layout, pieces: Mapping[int, list[range]], *, delta: bool) -> None:
        """`pieces` gives this rank's spans of each, which are to be coded in that order."""
        self._layout, self._spans = layout, pieces
        sizes_bytes = [sum(map(layout.span_bytes, spans)) for spans in pieces.values()]
        # With less than the largest piece, one that is half coded might never be finished.
        self._free_bytes = _ROOM_BYTES + max([int(_ROOM_SHARE * sum(sizes_bytes)), *sizes_bytes])
        self._cost = _DELTA_COST if delta else _KEYFRAME_COST
        self._coded = defaultdict[int, dict[int, list[bytes]]](dict)  # by piece and first chunk
        self._line = asyncio.Lock()  # Room is given in the order that it was asked for.
        self._freeings = Notifier()
        self._is_coded = defaultdict[int, asyncio.Event](asyncio.Event)  # by piece

    @contextlib.asynccontextmanager
    async def room_to_code(self, *spans: range) -> AsyncIterator[None]:
        """Waits for as much as coding the spans should take. `put` counts what it did take."""
        size_bytes = int(self._cost * sum(map(self._layout.span_bytes, spans)))
        async with self._line:
            while size_bytes > self._free_bytes:
                await self._freeings.next()
            self._free_bytes -= size_bytes
        yield
        self._free(size_bytes)

    def put(self, index: int, span: range, coded: list[bytes]) -> None:
        size_bytes = sum(map(len, coded))
        cost = _COPIES * size_bytes / max(1, self._layout.span_bytes(span))
        self._cost = min(max(cost, _COST_FADE * self._cost), _KEYFRAME_COST)
        self._free_bytes -= size_bytes
        self._coded[index][span.start] = coded
        if len(self._coded[index]) == len(self._spans[index]):
            self._is_coded[index].set()

    @contextlib.asynccontextmanager
    async def take(self, index: int) -> AsyncIterator[dict[int, list[bytes]]]:
        """Waits for all that this rank codes of a piece. Gives each span's, by its first chunk."""
        await self._is_coded[index].wait()
        size_bytes = sum(sum(map(len, coded)) for coded in self._coded[index].values())
        yield self._coded.pop(index)
        self._free(size_bytes)

    def _free(self, size_bytes: int) -> None:
        self._free_bytes += size_bytes
        self._freeings.announce()
