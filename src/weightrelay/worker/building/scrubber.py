"""Rehashes every buffer that rollouts can read: the active one, and a replaced one while pinned.

It keeps its own time. A builder that is busy, or stuck behind a slow link, doesn't put it off.
"""

import asyncio
from collections.abc import Callable, Iterable

from weightrelay.codec.piece import MAX_SPAN_BYTES, cut_chunks
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import ChunkKey
from weightrelay.worker.buffers import Buffer, Buffers

_DUTY = 0.1
_LOOKS_PER_PAUSE = 5


class Scrubber:
    def __init__(self, buffers: Buffers, pause_s: float, on_rot: Callable[[], None]) -> None:
        self._buffers = buffers
        self._pause_s = pause_s
        self._on_rot = on_rot

    async def work_once(self) -> None:
        await asyncio.sleep(self._pause_s / _LOOKS_PER_PAUSE)
        due_s = now_s() - self._pause_s * (1 - 1 / _LOOKS_PER_PAUSE)
        due = [buffer for buffer in self._buffers.readable() if buffer.scrubbed_at_s <= due_s]
        await asyncio.gather(*map(self._pass_over, due))

    async def check(self, buffer: Buffer, keys: Iterable[ChunkKey]) -> None:
        manifest = buffer.manifest
        if manifest is None:
            return

        def rotten() -> list[int]:
            return [
                chunk.index
                for chunk in filter(None, map(buffer.selection.whole.find, keys))
                if buffer.holds[chunk.index] is not None
                and hash_chunk(buffer.view(chunk)) != buffer.holds[chunk.index]
            ]

        indexes = await in_thread(None, rotten)
        if buffer.manifest is not manifest:  # It has been written since, which is no rot.
            return
        for index in indexes:
            logger.error(
                "chunk %d has rotted in memory", index, extra={"version": manifest.version}
            )
            self._condemn(buffer, index)

    async def _pass_over(self, buffer: Buffer) -> None:
        manifest = buffer.manifest
        if manifest is None:
            return
        if not buffer.header_is_intact():
            self._condemn(buffer, None)
        whole, runs = buffer.selection.whole, buffer.selection.runs
        for span in (it for run in runs for it in cut_chunks(whole, run, MAX_SPAN_BYTES)):
            if buffer.manifest is not manifest or buffer not in self._buffers.readable():
                return
            began_s = now_s()
            await self.check(buffer, (chunk.key for chunk in buffer.chunks(span)))
            await asyncio.sleep(min(1.0, (now_s() - began_s) / _DUTY))
        if buffer.manifest is manifest:
            buffer.scrubbed_at_s = now_s()

    def _condemn(self, buffer: Buffer, chunk_index: int | None) -> None:
        metrics.BAD_CHUNKS.labels("scrub").inc()
        self._buffers.condemn(buffer, chunk_index)
        self._on_rot()
