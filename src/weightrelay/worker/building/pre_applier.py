"""Decodes a delta's pieces from the active buffer into the standby one, and notes their hashes.

Pieces are taken whole, as they come. Several are in hand at once, and each is replaced as soon as
it is done, so no thread waits for the slowest of a batch.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import Executor

from weightrelay.codec.chunk import Decoding
from weightrelay.codec.piece import Attempt, Piece, join_slices, plan_spans
from weightrelay.errors import Corrupt
from weightrelay.protocol.catchup import Step
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.rebuild import fetch_slices, make_chunks
from weightrelay.worker.buffers import Buffer
from weightrelay.worker.swarm import Swarm

_ONE_THREAD_BYTES = 4 << 20  # Sharing out less costs more than it gains.


class PreApplier:
    def __init__(self, swarm: Swarm, pool: Executor, width: int) -> None:
        self._swarm = swarm
        self._pool = pool
        self._width = width
        self._being_written: list[range] = []
        self._writes_ended = Notifier()

    async def follow_pending(self, base: Attempt, active: Buffer, standby: Buffer) -> None:
        """Applies every pending delta from `base`, until it is cancelled. A pending version may
        come to nothing, so a piece that doesn't fit is no trouble."""
        turn = asyncio.Lock()  # So that a piece that arrives wakes only one.

        async def work() -> None:
            while True:
                async with turn:
                    slices = await self._swarm.take_pending_piece(base)
                with contextlib.suppress(Corrupt):
                    await self._apply(slices, active, standby)

        await gather_or_cancel(*(work() for _ in range(self._width)))

    async def finish(self, step: Step, active: Buffer, standby: Buffer) -> None:
        """Applies what is left of a committed delta. Taken by spans, few of its pieces would be on
        their way at once."""

        async def take(chunks: range) -> None:
            if not any(buffer.has(step.manifest, chunks) for buffer in (standby, active)):
                slices = await fetch_slices(self._swarm, step, step.pieces_of(chunks.start))
                await self._apply(slices, active, standby)

        own = standby.selection.touching(step.piece_chunks)
        await map_bounded(dict.fromkeys(own.values()), take, width=self._width)

    async def _apply(self, slices: list[Piece], active: Buffer, standby: Buffer) -> None:
        piece, whole = join_slices(slices), standby.selection.whole
        if not piece.span or piece.span.stop > whole.chunk_count:
            raise Corrupt(f"{piece.name} does not fit the layout of its base")

        def apply(span: range) -> None:
            began_s = now_s()
            standby.begin_write(span)
            chains: Iterator[list[Decoding]] = (
                [(piece.chunk(c.index), active.view(c), standby.view(c), c.tensor.dtype)]
                for c in standby.chunks(span)
            )
            standby.end_write(span, list(make_chunks(chains)), began_s)

        is_small = whole.span_bytes(piece.span) <= _ONE_THREAD_BYTES
        within = slice(piece.span.start, piece.span.stop)
        spans = filter(
            standby.selection.clip, [piece.span] if is_small else plan_spans(whole, within)
        )
        async with self._alone_in(piece.span):
            await gather_or_cancel(*(in_thread(self._pool, apply, span) for span in spans))

    @contextlib.asynccontextmanager
    async def _alone_in(self, chunks: range) -> AsyncIterator[None]:
        """A failed attempt and its retry have pieces for the same chunks. If two threads wrote one
        chunk at once, the hash that is noted might not be that of the bits that are left."""

        def is_free() -> bool:
            return all(
                chunks.stop <= it.start or it.stop <= chunks.start for it in self._being_written
            )

        await self._writes_ended.until(is_free)
        self._being_written.append(chunks)
        try:
            yield
        finally:
            self._being_written.remove(chunks)
            self._writes_ended.announce()
