"""This module tracks the keyframes that a relay keeps, which may be older than the log's.

A relay computes each keyframe from its previous keyframe and the deltas since. If it compacts more
slowly than the stores, the log releases those inputs too early, and new workers would need a
keyframe over the link. So the relay keeps the inputs until it has made a newer keyframe, has failed
to, or is full. After a restart it finds them again on its disk.
"""

import contextlib
from collections.abc import Iterator

from msgspec.structs import replace

from weightrelay.protocol.announcements import Series
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.retention import compaction_bytes
from weightrelay.storage.cache import PieceCache


class OwnKeyframes:
    def __init__(self, cache: PieceCache) -> None:
        self._cache, self._held = cache, cache.held
        self._epoch = 0
        self._last: Keyframe | None = None  # This is the last keyframe that the relay held in full.
        self._next: Keyframe | None = None

    async def find_last(self, state: LogState) -> None:
        """Finds the newest complete keyframe on the disk, after a restart.

        The search follows the manifests back from a keyframe that the log names. So it finds no
        version that was never committed, or that a restore has left behind.
        """
        named = [keyframe.entry for keyframe in state.keyframes]
        entry = next((it for it in reversed(named) if it.attempt in self._held), None)
        while entry and (manifest := await self._cache.manifest_on_disk(entry)):
            for compacted in (True,) if manifest.base else (False, True):
                if all(piece in self._held for piece in Step(manifest, compacted).pieces()):
                    self._last = Keyframe(entry, compaction_bytes(state, manifest), compacted)
                    self._epoch = state.epoch
                    return
            entry = manifest.base

    def added_to(self, state: LogState) -> LogState:
        """Returns the log state with this relay's keyframes added, for compacting and deleting."""
        last = self._last
        if last is None or last.version >= state.floor or state.epoch != self._epoch:
            return state
        oldest = state.keyframes[0]
        has_last = self._held[Series(last.entry.attempt, last.compacted)] > 1
        if not (has_last and oldest.compacted and self._held[Series(oldest.entry.attempt)]):
            return state
        own = [last, self._next] if self._next and self._next.version > last.version else [last]
        later = [keyframe for keyframe in state.keyframes if keyframe.version > own[-1].version]
        return replace(state, keyframes=(*own, *later))

    @contextlib.contextmanager
    def making_newest(self, state: LogState) -> Iterator[None]:
        """Brackets an attempt to get the newest keyframe, which fails unless `made` is called."""
        if state.epoch != self._epoch:
            self._epoch, self._last = state.epoch, None
        self._next = state.keyframes[-1]
        try:
            yield
        finally:
            if self._next and self._last and self._last.version < state.floor:
                self._last = None
            self._next = None

    def made(self) -> None:
        self._last, self._next = self._next, None
