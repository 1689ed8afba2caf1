"""Makes gifts: keyframe pieces out of the buffers, so a joiner costs relay and link nothing."""

import asyncio
from collections.abc import Callable

from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import PieceName, encode_piece
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.threads import background_pool, core_count, in_thread
from weightrelay.protocol.manifest import Manifest
from weightrelay.worker.buffers import Buffers

_THREADS = min(4, core_count())
_TICK_S = 0.1
_PATIENCE_S = 10.0
# Gifts wait until no delta has come for a moment, but not for ever.
_LULL_S, _YIELD_S = 0.3, 3.0


class Donor:
    def __init__(self, buffers: Buffers, delta_at_s: Callable[[], float]) -> None:
        self._buffers = buffers
        self._delta_at_s = delta_at_s
        self._pool = background_pool(_THREADS)
        self._free_threads = asyncio.Semaphore(_THREADS)

    async def give(
        self, manifest: Manifest, index: int, is_patient: Callable[[], bool]
    ) -> bytes | None:
        """While it `is_patient`, it waits some seconds for this worker to build that version."""
        span, began_s = manifest.spans[index], now_s()
        while not self._buffers.holding(manifest, span):
            is_past = self._buffers.version >= manifest.version
            if is_past or not is_patient() or now_s() - began_s > _PATIENCE_S:
                return None
            await asyncio.sleep(_TICK_S)
        while now_s() - self._delta_at_s() < _LULL_S and now_s() - began_s < _YIELD_S:
            await asyncio.sleep(_TICK_S)
        async with self._free_threads:
            return await self._make(manifest, index)

    async def _make(self, manifest: Manifest, index: int) -> bytes | None:
        span = manifest.spans[index]
        if (buffer := self._buffers.holding(manifest, span)) is None:
            return None

        def encode() -> bytes:
            chunks = manifest.layout.chunks[span.start : span.stop]
            coded = [encode_chunk(buffer.view(c), None, c.tensor.dtype) for c in chunks]
            return encode_piece(PieceName(manifest.attempt, index, folded=True), span.start, coded)

        data = await in_thread(self._pool, encode)
        # Nothing is pinned, since a gift must never hold up a build. One may have begun meanwhile.
        return data if buffer.has(manifest, span) else None
