"""Lets the engines of a host share one buffer and one patch, without waiting long for each other.

Each engine pins the buffer from its check of a version until its load has ended, and the next
version can't be written meanwhile. An engine is *late* once another has been done with the buffer's
version for longer than a drain and a cut take. It is late sooner if one more commit would make that
other engine stale, or if the next version would miss its 30 s there. A late engine keeps its pin
until the next version is committed, and then gives way. So does one that has failed to load this
version before. See journal/several-engines.md.
"""

import asyncio
import math
from collections.abc import Sequence
from functools import partial

from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.runtime.clock import now_s
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.serving.loader import Loader

_GRACE_IN_DRAINS = 1.3
# Identical engines may differ by this share of a load's time, which matters when they start
# together.
_SPREAD = 0.25
_LOOK_S = 0.25


class Sharing:
    def __init__(
        self, loaders: Sequence[Loader], drain_s: float, watcher: HeadWatcher, buffers: Buffers
    ) -> None:
        self._loaders, self._watcher, self._buffers = loaders, watcher, buffers
        self._grace_s = _GRACE_IN_DRAINS * drain_s
        self._late: list[Loader] = []  # These were late at the last `look`.
        for loader in loaders:
            loader.may_pin = partial(self._may_pin, loader)
            loader.deadlines.shares_buffer = len(loaders) > 1
            loader.patching.of_host = [it.patching for it in loaders]

    def is_late(self, loader: Loader) -> bool:
        return loader.done_at_s == math.inf and any(map(self._has_waited_enough, self._loaders))

    def _has_waited_enough(self, loader: Loader) -> bool:
        waited_s = now_s() - loader.done_at_s - _SPREAD * loader.deadlines.load_s
        is_urgent = self._watcher.version - self._buffers.version >= MAX_BEHIND
        return waited_s >= self._grace_s or (
            waited_s >= 0 and (is_urgent or loader.deadlines.is_build_due())
        )

    async def look(self) -> None:
        """Waits a moment, or until a commit finds late engines in its way, and has them yield."""
        await self._watcher.changes.until(self._in_the_way, _LOOK_S)
        for loader in self._in_the_way():
            loader.give_way()
        late = [it for it in self._loaders if self.is_late(it)]
        for loader in late:
            loader.patching.stop_keeping_patch()
        if late != self._late:  # Requests may have been waiting for these engines.
            self._late = late
            self._buffers.changes.announce()
        await asyncio.sleep(0)

    def _in_the_way(self) -> list[Loader]:
        return [it for it in self._loaders if it.has_pin and not self._may_pin(it)]

    def _may_pin(self, loader: Loader) -> bool:
        is_needed = self._watcher.version > self._buffers.version or self._buffers.damaged
        # Engines that tried a bad version again and again would never all let go at once.
        is_futile = loader.has_failed_version and len(self._loaders) > 1
        return not (is_needed and (is_futile or self.is_late(loader)))
