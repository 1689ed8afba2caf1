"""This module serves pieces of any kept version to *readers*: `export` and `worker --version`.

The live fleet has priority. A piece that must cross the link for a reader waits for new deltas, and
only a few such pieces are in flight at once. *Old* pieces, which the head doesn't need, are cached
for the next reader only while the head's chain has room to grow. See journal/evals.md.
"""

import asyncio
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from weightrelay.codec.piece import Item, PieceName
from weightrelay.errors import Missing, NoSpace
from weightrelay.protocol.announcements import Series, locate
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Chain, LogState
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.relay.link import Link
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.tasks import SingleFlight
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.checks import prove_piece

_WIDTH = 3  # This is small because a request can't be cancelled, and a new delta queues behind it.
_DUE_S = 30.0  # Stop yielding to a version after this long, since its publisher may have died.
_GIVE_WAY_S = 10.0  # Each wait is limited, so that readers progress even if deltas fill the link.
_READING_S = 60.0  # A version's manifests are kept for this long after a reader's last request.
_SPARE_KEYFRAMES = 2  # This leaves room for the next keyframe, and for the deltas until then.


class Lender:
    def __init__(self, watcher: HeadWatcher, link: Link, cache: PieceCache) -> None:
        self._watcher, self._link, self._cache = watcher, link, cache
        self._asked_at_s = Recent[int, float](1024)  # The keys are versions.
        self._wanted_since_s: dict[Series, float] = {}
        self._turns = asyncio.Semaphore(_WIDTH)
        self._flights = SingleFlight[PieceName, bytes | None]()
        self._crossing: set[Item] = set()
        # These are the awaited old pieces, with their bytes once they have arrived.
        self._old: dict[Item, bytes | None] = {}

    def note_asked(self, version: int) -> None:
        self._asked_at_s[version] = now_s()

    def on_offer(self, live: LogState) -> LogState:
        """Returns the log state by which this relay serves, with all that the stores keep."""
        return replace(live, keeps=(*self._watcher.state.lasting, *self._watcher.state.ended))

    def added_to(self, live: LogState) -> LogState:
        """Returns the log state for garbage collection, with the chains that readers use."""
        state = self._watcher.state
        if not (state.lasting or self._asked_at_s):
            return live
        has_room = self._has_room(0)
        used = {v for v, at_s in self._asked_at_s.items() if now_s() - at_s < _READING_S}
        if has_room:
            held = (it.version for it in self._cache.held.series)
            used |= {*self._asked_at_s.keys(), *filter(state.is_in_a_keep, held)}

        def is_used(chain: Chain) -> bool:
            return any(chain.floor <= version <= chain.head.version for version in used)

        return replace(live, keeps=tuple(filter(is_used, (*state.lasting, *state.ended))))

    async def obtain(self, item: Item) -> bytes | None:
        """Fetches a piece for a reader. Returns its bytes, or None if the cache has it."""
        if not isinstance(item, PieceName):
            raise Missing(f"{item} is no piece")
        self.note_asked(item.attempt.version)
        return await self._flights.join(item, partial(self._obtain, item))

    async def take(self, item: Item, data: bytes | memoryview) -> bool:
        """Takes a received item if it is an old piece for a reader, and returns whether it was."""
        if not (isinstance(item, PieceName) and item in self._old):
            return False
        if (manifest := self._cache.manifest_at_hand(item.attempt)) is None:
            raise Missing(f"{item} is no longer wanted")
        await in_thread(None, prove_piece, Step(manifest, item.compacted), item.index, data)
        if self._has_room(len(data)):
            with suppress(NoSpace, OSError):
                await self._cache.put(item, data)
        if item in self._old:
            self._old[item] = bytes(data)
        return True

    async def _obtain(self, name: PieceName) -> bytes | None:
        if name in self._cache.held and await self._cache.is_intact(name):
            return None
        step = Step(await self._cache.manifest(name.attempt), name.compacted)
        if name.index not in step.piece_chunks:
            raise Missing(f"there is no piece {name}")
        if all(it.version <= name.attempt.version for it in self._watcher.state.keyframes):
            await self._cache.obtain(name, self._bring_in)
            return None
        self._old[name] = None
        try:
            await self._bring_in(name)
            return self._old[name]
        finally:
            del self._old[name]

    async def _bring_in(self, item: Item, _size_bytes: int = 0) -> None:
        async with self._turns:
            if not self._link.scheduler.is_available(item):
                await self._watcher.changes.until(self._is_link_free, _GIVE_WAY_S)
            if item not in self._cache.held:
                self._crossing.add(item)
                try:
                    await self._link.fetch_unshared(item)
                finally:
                    self._crossing.discard(item)

    def _is_link_free(self) -> bool:
        live = self._link.scheduler.wanted().keys() - {locate(it)[0] for it in self._crossing}
        since_s = {it: self._wanted_since_s.get(it, now_s()) for it in live if not it.compacted}
        self._wanted_since_s = since_s
        return all(now_s() - at_s > _DUE_S for at_s in since_s.values())

    def _has_room(self, size_bytes: int) -> bool:
        keyframe_bytes = sum(it.size_bytes for it in self._watcher.state.keyframes[-1:])
        return (
            self._cache.blobs.files.free_bytes() >= size_bytes + _SPARE_KEYFRAMES * keyframe_bytes
        )
