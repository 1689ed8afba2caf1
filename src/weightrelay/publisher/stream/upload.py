"""This module codes a stream's blocks as they arrive, and uploads each piece once it is complete.

The trainer chooses the order, and its ranks may wait for each other between two tensors. So to
avoid a deadlock, nothing here may block one rank's stream until another rank's stream advances. A
stream waits only for the coder, and for complete pieces to reach the stores. The coded chunks of a
piece that still lacks a tensor stay in memory.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from functools import partial

import numpy as np

from weightrelay.codec.tables import Places
from weightrelay.errors import Unexpected
from weightrelay.protocol import messages
from weightrelay.publisher.base import Base
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.ranks import replicas
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import Ended
from weightrelay.publisher.ranks.ownership import Task
from weightrelay.publisher.ranks.place import LEADER
from weightrelay.publisher.stream.intake import Block, Intake
from weightrelay.publisher.tensors import Tensors
from weightrelay.runtime import progress
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.layout import CHUNK_BYTES, Column

# These limit the memory of complete pieces in flight, as in the outbox.
_ROOM_BYTES, _ROOM_SHARE = 32 << 20, 0.03
_MESSAGES_AT_ONCE = 8
_ENDED = "ended"  # This is the topic of the `Ended` message.

Deliver = Callable[[Task, list[Codings]], Awaitable[None]]


class StreamUpload:
    """Runs one rank's part of one attempt. For a keyframe, call `load` and then code from the base.
    For a delta, run `code` and `deliver` concurrently."""

    def __init__(
        self, tensors: Tensors, base: Base, tasks: list[Task], group: Group, pool: Executor
    ) -> None:
        assert isinstance(tensors.weights, Intake)
        self._tensors, self._intake = tensors, tensors.weights
        self._base, self._tasks, self._group, self._pool = base, tasks, group, pool
        # This has the index in `tasks` of each row's task.
        self._places = np.zeros(len(base.extents), np.int64)
        for place, task in enumerate(tasks):
            for run in task.runs:
                self._places[slice(*base.extents.chunks.searchsorted(run))] = place
        self._uncoded = np.bincount(self._places, minlength=len(tasks))  # rows left in each task
        self._coded = defaultdict[int, list[Codings]](list)
        self._finished = defaultdict[int, asyncio.Event](asyncio.Event)
        self._free_bytes = _ROOM_BYTES + int(_ROOM_SHARE * base.extents.size_bytes)
        self._changes = Notifier()
        layout = base.extents.layout
        self._is_weight = base.extents.chunks < layout.tensor_chunk_edges[-1 - len(layout.files)]

    async def load(self, threads: int) -> None:
        await self._take_all(partial(in_thread, self._pool, self._base.load), threads)

    async def code(self, threads: int) -> int:
        """Codes the stream, and returns the total size of the weights' changed elements."""
        changed_bytes = 0

        async def code(rows: Column, source: Places) -> None:
            nonlocal changed_bytes
            await self._changes.until(lambda: self._free_bytes > 0)
            advance = partial(self._base.advance, rows, source, delta=True)
            made = await in_thread(self._pool, advance)
            self._sort_out(rows, Codings.of(0, made.body, made.sizes, made.hashes.tobytes()))
            changed_bytes += int(made.changed_bytes @ self._is_weight[rows])

        await self._take_all(code, threads)
        return changed_bytes

    async def deliver(
        self, send: Deliver, receive: Callable[[Task, int], Awaitable[list[Codings]]], put: Deliver
    ) -> None:
        """Uploads each finished task, or sends it to its packer. Every helper's message is read as
        soon as it arrives, because unread messages would block that helper."""
        sending = asyncio.Semaphore(_MESSAGES_AT_ONCE)

        async def deliver(place: int, task: Task) -> None:
            codings = self._coded[place]

            async def add(helper: int) -> None:
                codings.extend(await receive(task, helper))

            await gather_or_cancel(self._finished[place].wait(), *map(add, task.helpers))
            self._free_bytes -= (size_bytes := sum(len(it.body) for it in codings))
            if task.packs:
                await put(task, codings)
            else:
                async with sending:
                    await send(task, codings)
            self._free_bytes += size_bytes
            self._changes.announce()

        await gather_or_cancel(*map(deliver, range(len(self._tasks)), self._tasks))

    async def _take_all(
        self, work: Callable[[Column, Places], Awaitable[None]], threads: int
    ) -> None:
        intake, extents = self._intake, self._base.extents
        intake.base, stage = self._base, progress.begin("publishing", extents.size_bytes)

        async def take_blocks() -> None:
            while block := await intake.next_block():
                await work(*self._rows_of(block))
                stage.done_bytes += block.used_bytes
                intake.give_back(block)

        if len(files := np.flatnonzero(~self._is_weight)):
            await work(files, self._tensors.places(extents[files]))
        await gather_or_cancel(*(take_blocks() for _ in range(threads + 1)))
        await _agree(self._group, intake)
        self._tensors.release()

    def _rows_of(self, block: Block) -> tuple[Column, Places]:
        """Returns the base's rows that a block covers, in order, and where each is in it."""
        extents = self._base.extents
        offsets_bytes, sizes_bytes, starts_bytes = np.array(block.runs_bytes, np.int64).T
        tensors = list(map(extents.layout.numbers.__getitem__, block.names))
        firsts = extents.layout.tensor_chunk_edges[tensors] + offsets_bytes // CHUNK_BYTES
        counts = -(-sizes_bytes // CHUNK_BYTES)
        steps = np.arange(counts.sum()) - np.repeat(counts.cumsum() - counts, counts)
        order = (chunks := np.repeat(firsts, counts) + steps).argsort()
        rows = extents.chunks.searchsorted(chunks[order])
        assert np.array_equal(extents.chunks[rows], chunks[order]), "this rank codes all it has"
        starts_bytes = np.repeat(starts_bytes, counts) + steps * CHUNK_BYTES
        return rows, Places([block.bits], starts_bytes[order], extents.sizes_bytes[rows])

    def _sort_out(self, rows: Column, coded: Codings) -> None:
        """Distributes these rows' codings among their tasks."""
        chunks, places = self._base.extents.chunks[rows], self._places[rows]
        firsts = np.flatnonzero(np.append(True, (np.diff(chunks) != 1) | (np.diff(places) != 0)))
        counts = np.diff(firsts, append=len(rows))
        runs = map(range, chunks[firsts].tolist(), (chunks[firsts] + counts).tolist())
        for place, codings in zip(places[firsts].tolist(), coded.split(runs), strict=True):
            self._coded[place].append(codings)
            self._uncoded[place] -= len(codings.run)
            if not self._uncoded[place]:
                self._finished[place].set()


async def _agree(group: Group, intake: Intake) -> None:
    """Makes rank 0 raise an error unless every rank's stream was as expected. Rank 0 first waits
    for all the streams to end, so each rank then has every tensor, in its base or kept apart."""
    own = Ended(intake.is_as_expected, intake.pairs.sampled)
    if group.rank != LEADER:
        await group.send(LEADER, messages.encode(own), _ENDED)
        if not own.is_as_expected:
            await asyncio.Event().wait()  # Rank 0 ends the call.
        return
    ends = [own]
    for rank in group.followers:
        ends.append(messages.decode(await group.receive(rank, _ENDED), Ended))
    replicas.check_samples([it.sampled for it in ends])
    if not all(it.is_as_expected for it in ends):
        raise Unexpected("the stream has other tensors than the last one: publish again")
