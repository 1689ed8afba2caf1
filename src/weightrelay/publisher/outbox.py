"""Coded chunks on their way to the stores, and the memory that they may take.

Coding doesn't wait for the stores while what is coded fits in a small share of the weights' size.
A delta does, so the trainer gets its tensors back at the coder's pace. A keyframe doesn't.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping

from weightrelay.publisher.codings import Codings
from weightrelay.runtime.waiting import Notifier

_ROOM_BYTES, _ROOM_SHARE = 32 << 20, 0.03
# The room set aside for coding a job, as a share of it, follows what the last few took. If a delta
# were allowed a keyframe's, there would be room for fewer jobs than there are threads.
_KEYFRAME_COST, _DELTA_COST = 1.5, 0.1
_COST_FADE = 0.9
_COPIES = 2  # A coding is in memory twice for a moment.


class Outbox:
    def __init__(self, tasks: Mapping[int, list[int]], *, delta: bool) -> None:
        """`tasks` gives the raw bytes of each one's jobs, which are to be coded in that order."""
        self._uncoded = {index: len(jobs) for index, jobs in tasks.items()}
        sizes_bytes = [sum(jobs) for jobs in tasks.values()]
        # With less than the largest task, one that is half coded might never be finished.
        self._free_bytes = _ROOM_BYTES + max([int(_ROOM_SHARE * sum(sizes_bytes)), *sizes_bytes])
        self._cost = _DELTA_COST if delta else _KEYFRAME_COST
        self._has_sample = False  # Until one job has ended, a delta may be as dense as a keyframe.
        self._coded = defaultdict[int, list[Codings]](list)  # by task
        self._finished = defaultdict[int, asyncio.Event](asyncio.Event)
        self._line = asyncio.Lock()  # Room is given in the order that it was asked for.
        self._changes = Notifier()

    @contextlib.asynccontextmanager
    async def room_to_code(self, raw_bytes: int) -> AsyncIterator[None]:
        """Waits for as much as coding a job should take. `put` counts what it did take."""

        def guess_bytes() -> int:
            return int((self._cost if self._has_sample else _KEYFRAME_COST) * raw_bytes)

        async with self._line:
            await self._changes.until(lambda: guess_bytes() <= self._free_bytes)
            size_bytes = guess_bytes()
            self._free_bytes -= size_bytes
        yield
        self._free(size_bytes)

    def put(self, index: int, raw_bytes: int, coded: list[Codings]) -> None:
        size_bytes = sum(len(it.body) for it in coded)
        cost = _COPIES * size_bytes / max(1, raw_bytes)
        self._cost = min(max(cost, _COST_FADE * self._cost), _KEYFRAME_COST)
        self._has_sample = True
        self._free_bytes -= size_bytes
        self._coded[index] += coded
        self._uncoded[index] -= 1
        if not self._uncoded[index]:
            self._finished[index].set()

    @contextlib.asynccontextmanager
    async def take(self, index: int) -> AsyncIterator[list[Codings]]:
        """Waits for all that this rank codes of a task, which comes in any order."""
        await self._finished[index].wait()
        size_bytes = sum(len(it.body) for it in self._coded[index])
        yield self._coded.pop(index)
        self._free(size_bytes)

    def _free(self, size_bytes: int) -> None:
        self._free_bytes += size_bytes
        self._changes.announce()
