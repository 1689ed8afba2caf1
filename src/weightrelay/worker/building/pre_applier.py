"""This module applies a version's pieces to the standby buffer as they come, committed or not.

While pins keep that buffer from being written, the pieces are *foreseen*: they are decoded and
hashed without a write, so that only the decoding has to be repeated. See journal/pinned-standby.md.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable

from weightrelay.codec.piece import Piece, PieceName, join_slices
from weightrelay.errors import BadConfig, Corrupt, NoSpace
from weightrelay.protocol.catchup import Route
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of, gather_or_cancel, map_bounded
from weightrelay.storage.rebuild import fetch_slices
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.swarm.supply import Swarm

_LEAST_FORESEEN_BYTES = 32 << 20  # A smaller model is hashed in milliseconds.


class PreApplier:
    def __init__(self, swarm: Swarm, buffers: Buffers, passes: Passes) -> None:
        self._swarm, self._buffers, self._passes = swarm, buffers, passes

    async def follow_pending(self) -> None:
        """Applies pending versions until it is cancelled. A pending version may never commit, so
        this revokes no pin and reports no failure."""
        with contextlib.suppress(NoSpace, BadConfig):
            if self._buffers.manifest is None:
                await self._follow_first_version()
            elif not self._buffers.damaged:
                await gather_or_cancel(self._buffers.take_standbys_pages(), self._follow_deltas())
        await asyncio.Event().wait()

    async def finish(self, route: Route, standby: Buffer) -> None:
        """Applies the rest of a single delta piece by piece, as while it was pending. Building it
        by spans would keep too few pieces in flight."""
        active, base = self._buffers.active, self._buffers.manifest
        if not (active and base and route.origin is base and len(route.steps) == 1):
            return
        [step] = route.steps
        if step.manifest.layout != base.layout:
            return

        async def take(chunks: range) -> None:
            if not active.has(step.manifest, chunks):
                slices = await fetch_slices(self._swarm, step, step.pieces_of(chunks.start))
                await self._passes.apply(join_slices(slices), active, standby)

        runs = standby.contents.lacking(step.manifest, [*step.piece_chunks.values()])
        await map_bounded(runs, take, width=min(len(runs), self._passes.width))

    async def foresee_until(self, unpinning: Awaitable[object]) -> None:
        """Awaits `unpinning`, and meanwhile foresees the next delta's pieces."""
        if self._can_foresee:
            await first_of(unpinning, self._foresee())
            logger.debug("hashed %d pieces while pins lasted", len(self._passes.foreseen))
        else:
            await unpinning

    @property
    def _can_foresee(self) -> bool:
        buffers = self._buffers
        is_pinned = bool(buffers.standby_pins) and not buffers.is_single
        return is_pinned and buffers.size_bytes >= _LEAST_FORESEEN_BYTES

    async def _foresee(self) -> None:
        """Foresees pieces until it is cancelled. The pieces stay in the cache, untaken."""
        active = self._buffers.active
        assert active and active.manifest
        pending, passes, base = self._swarm.pending, self._passes, active.manifest.attempt
        passes.foreseen = {
            name: it for name, it in passes.foreseen.items() if name.attempt.version > base.version
        }
        seen, waiting, turn = set[PieceName](passes.foreseen), deque[list[Piece]](), asyncio.Lock()

        async def work() -> None:
            while True:
                async with turn:
                    if not waiting:
                        waiting.extend(await pending.look_at_pieces(base, seen))
                        seen.update(slices[0].name for slices in waiting)
                    slices = waiting.popleft()
                with contextlib.suppress(Corrupt):
                    await passes.foresee(join_slices(slices), active)

        await first_of(*(work() for _ in range(passes.threads)))

    async def _follow_deltas(self) -> None:
        active, base = self._buffers.active, self._buffers.manifest
        assert base is not None
        if self._can_foresee:
            await self.foresee_until(self._buffers.until_standby_is_idle())
        await self._buffers.check_replaced_version()
        await self._swarm.pending.until_pieces(base.attempt)
        if standby := await self._buffers.claim_idle_standby():
            await self._apply_as_they_come(active, standby)

    async def _follow_first_version(self) -> None:
        while True:
            layout = await self._swarm.pending.until_first_layout()
            await self._apply_as_they_come(None, await self._buffers.claim_standby(layout))

    async def _apply_as_they_come(self, base: Buffer | None, standby: Buffer) -> None:
        """Applies pending pieces. It returns only if it wants no more, or if the first version
        comes with another layout."""
        pending, width = self._swarm.pending, self._passes.width
        attempt = base.manifest.attempt if base and base.manifest else None
        taken, turn = deque[list[Piece]](), asyncio.Lock()

        async def work() -> None:
            while self._wants_more():
                async with turn:  # The lock makes each piece wake only one task.
                    while not taken:
                        await pending.until_pieces(attempt)
                        if base is None and pending.first_layout != standby.selection.whole:
                            return
                        taken.extend(pending.take_pieces(attempt, width))
                    slices = taken.popleft()
                with contextlib.suppress(Corrupt):
                    await self._apply(join_slices(slices), base, standby)

        await first_of(*(work() for _ in range(width)))

    def _wants_more(self) -> bool:
        return True

    async def _apply(self, piece: Piece, base: Buffer | None, standby: Buffer) -> None:
        await self._passes.apply(piece, base, standby)
