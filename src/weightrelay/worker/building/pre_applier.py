"""Takes one version's pieces into the standby buffer as they come, committed or not.

While pins keep that buffer from being written, the pieces are decoded and hashed all the same,
so that only the decoding is left to do again. See journal/pinned-standby.md.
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
        """Until it is cancelled. A pending version may come to nothing, so it revokes no pin, and
        its failure is no trouble."""
        with contextlib.suppress(NoSpace, BadConfig):
            if self._buffers.manifest is None:
                await self._follow_first_version()
            elif not self._buffers.damaged:
                await gather_or_cancel(self._buffers.take_standbys_pages(), self._follow_deltas())
        await asyncio.Event().wait()

    async def finish(self, route: Route, standby: Buffer) -> None:
        """One delta is taken piece by piece, as its pending version was. By spans, few pieces would
        be on their way at once."""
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
        """Waits for that, and meanwhile hashes what the next delta's pieces will give."""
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
        """Runs until it is cancelled. The pieces stay in the cache, untaken."""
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
        """It returns only if it wants no more, or the first version comes with another layout."""
        pending, width = self._swarm.pending, self._passes.width
        attempt = base.manifest.attempt if base and base.manifest else None
        taken, turn = deque[list[Piece]](), asyncio.Lock()

        async def work() -> None:
            while self._wants_more():
                async with turn:  # So that a piece wakes only one.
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
