"""This module rereads the buffers that rollouts can read, to find corruption in memory (*rot*).

Those are the active buffer, and the standby buffer while it is pinned or staged. Each chunk must
still have the checksum that it had when it was hashed.

A pass takes a tenth of a core. If its rests would then add up to more than `scrub_pause_s`, they
are shortened, until the pass takes a tenth of all the host's cores.

A pass slows down while a version is being built, since they may share a core. A builder may be busy
for ever, or stuck behind a slow link, so this lengthens a pass by half a pause at most.
"""

import asyncio
from collections.abc import Callable

import numpy as np

from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import core_count, in_thread
from weightrelay.weights.layout import Column
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers

_DUTY, _DUTY_WHILE_BUILDING = 0.1, 0.01
_LONGEST_REST_S = 1.0
_LOOKS_PER_PAUSE = 5
_STEP_BYTES = 64 << 20


class Scrubber:
    def __init__(
        self,
        buffers: Buffers,
        pause_s: float,
        on_rot: Callable[[], None],
        is_building: Callable[[], bool],
    ) -> None:
        self._buffers = buffers
        self._pause_s, self._cores = pause_s, core_count()
        self._on_rot, self._is_building = on_rot, is_building

    async def work_once(self) -> None:
        await asyncio.sleep(self._pause_s / _LOOKS_PER_PAUSE)
        due_s = now_s() - self._pause_s * (1 - 1 / _LOOKS_PER_PAUSE)
        due = [buffer for buffer in self._buffers.readable() if buffer.scrubbed_at_s <= due_s]
        await asyncio.gather(*map(self._pass_over, due))

    async def check(self, buffer: Buffer, rows: Column) -> None:
        manifest, patch_count = buffer.manifest, buffer.patch_count
        if manifest is None or not buffer.written.is_set():
            return
        changed = await in_thread(None, buffer.contents.changed, rows)
        is_patched = buffer.patch_count != patch_count or not buffer.written.is_set()
        # A legitimate write has changed the bytes.
        if buffer.manifest is not manifest or is_patched:
            return
        for row in changed[buffer.contents.hashes[changed].any(axis=1)].tolist():
            index = buffer.contents.chunks[row]
            logger.error(
                "chunk %d has rotted in memory", index, extra={"version": manifest.version}
            )
            self._condemn(buffer, row)

    async def _pass_over(self, buffer: Buffer) -> None:
        manifest = buffer.manifest
        if manifest is None:
            return
        if buffer.look_for_edits() or not buffer.header_is_intact():
            self._condemn(buffer, None)
        contents, count = buffer.contents, buffer.layout.size_bytes // _STEP_BYTES
        spare_s = self._pause_s / 2
        for rows in (steps := contents.share_out(contents.all_rows, count)):
            if buffer.manifest is not manifest or buffer not in self._buffers.readable():
                return
            began_s = now_s()
            await self.check(buffer, np.arange(rows.start, rows.stop))
            took_s = now_s() - began_s
            longest_s = max(self._pause_s / len(steps), took_s / (_DUTY * self._cores))
            rest_s = usual_s = min(_LONGEST_REST_S, took_s / _DUTY, longest_s)
            if self._is_building():
                rest_s = min(_LONGEST_REST_S, took_s / _DUTY_WHILE_BUILDING, usual_s + spare_s)
                spare_s -= rest_s - usual_s
            await asyncio.sleep(rest_s)
        if buffer.manifest is manifest:
            # The next pass may be slowed too, so the time that this one lost comes off the pause.
            buffer.scrubbed_at_s = now_s() - (self._pause_s / 2 - spare_s)

    def _condemn(self, buffer: Buffer, row: int | None) -> None:
        metrics.BAD_CHUNKS.labels("scrub").inc()
        self._buffers.condemn(buffer, row)
        self._on_rot()
