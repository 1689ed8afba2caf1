"""The outbox queues coded chunks for upload, and applies backpressure to limit their memory.

Coding doesn't wait for the stores while the coded chunks fit in a small share of the weights' size.
A delta fits, so the trainer gets its tensors back as soon as they are coded. A keyframe doesn't
fit.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping

from weightrelay.publisher.codings import Codings
from weightrelay.runtime.waiting import Notifier

_ROOM_BYTES, _ROOM_SHARE = 32 << 20, 0.03
# These are the starting estimates of the memory that a job needs, as a share of its raw size. The
# estimate then follows the last few jobs. If a delta's jobs reserved as much as a keyframe's, fewer
# jobs would fit than there are threads.
_KEYFRAME_COST, _DELTA_COST = 1.5, 0.1
_COST_FADE = 0.9
_COPIES = 2  # A coded chunk is briefly in memory twice.


class Outbox:
    def __init__(self, tasks: Mapping[int, list[int]], *, delta: bool) -> None:
        """Makes an outbox. `tasks` gives each task's jobs' raw sizes, in the order of coding."""
        self._uncoded = {index: len(jobs) for index, jobs in tasks.items()}
        sizes_bytes = [sum(jobs) for jobs in tasks.values()]
        # With less room than the largest task, a half-coded task might never be finished.
        self._free_bytes = _ROOM_BYTES + max([int(_ROOM_SHARE * sum(sizes_bytes)), *sizes_bytes])
        self._cost = _DELTA_COST if delta else _KEYFRAME_COST
        # Until the first job has ended, a delta may be as dense as a keyframe.
        self._has_sample = False
        self._coded = defaultdict[int, list[Codings]](list)  # by task
        self._finished = defaultdict[int, asyncio.Event](asyncio.Event)
        self._line = asyncio.Lock()  # Room is granted first come, first served.
        self._changes = Notifier()

    @contextlib.asynccontextmanager
    async def room_to_code(self, raw_bytes: int) -> AsyncIterator[None]:
        """Waits for and reserves the memory that a job should need. `put` counts the real size."""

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
        """Yields a task's codings, in any order, once this rank has coded all its part of it."""
        await self._finished[index].wait()
        size_bytes = sum(len(it.body) for it in self._coded[index])
        yield self._coded.pop(index)
        self._free(size_bytes)

    def _free(self, size_bytes: int) -> None:
        self._free_bytes += size_bytes
        self._changes.announce()
