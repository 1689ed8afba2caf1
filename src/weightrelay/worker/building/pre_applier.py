"""Takes one version's pieces into the standby buffer as they come, committed or not."""

import asyncio
import contextlib
from collections import deque

from weightrelay.codec.piece import Piece, join_slices
from weightrelay.errors import BadConfig, Corrupt, NoSpace
from weightrelay.protocol.catchup import Route
from weightrelay.runtime.tasks import first_of, gather_or_cancel, map_bounded
from weightrelay.storage.rebuild import fetch_slices
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.swarm.supply import Swarm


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

    async def _follow_deltas(self) -> None:
        active, base = self._buffers.active, self._buffers.manifest
        assert base is not None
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
