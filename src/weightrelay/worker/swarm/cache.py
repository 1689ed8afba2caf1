"""This module caches a worker's fetched pieces and manifests in memory, for its builder and peers.

An item is *untaken* until the builder has asked for it. Taken items are evicted first, and
prefetching pauses while untaken items fill most of the cache.
"""

from collections.abc import Callable
from dataclasses import dataclass

from weightrelay.codec.piece import (
    Attempt,
    Item,
    Piece,
)
from weightrelay.protocol.announcements import (
    ItemSet,
)
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.host import memory_limits
from weightrelay.runtime.waiting import Notifier
from weightrelay.worker.buffers import Buffers

# The cache has room for two or three usual deltas. Prefetching may fill only a part of it.
_CACHE_BYTES, _CACHE_SHARE_OF_MODEL, _PREFETCH_SHARE = 48 << 20, 0.025, 0.75
# Items that were in flight when prefetching paused are still kept, up to this much.
_OVERRUN_BYTES = 512 << 20
# Closer than this to a memory limit, refetching an item is better than being killed.
_HEADROOM_BYTES = 64 << 20


@dataclass(slots=True)
class Cached:
    data: bytes | memoryview  # These are the bytes as they are sent.
    opened: Piece | Manifest


class Cache:
    def __init__(
        self,
        held: ItemSet,
        buffers: Buffers,
        is_in_buffer: Callable[[Item], bool],
        set_prefetching: Callable[[bool], None],
    ) -> None:
        """Makes a cache. An item is in `held` while it is cached, and also while it
        `is_in_buffer`."""
        self._held, self._buffers = held, buffers
        self._is_in_buffer, self._set_prefetching = is_in_buffer, set_prefetching
        # Both are oldest first.
        self.taken: dict[Item, Cached] = {}
        self.untaken: dict[Item, Cached] = {}
        self._taken_bytes = self._untaken_bytes = 0
        self.arrivals = Notifier()

    def get(self, item: Item) -> Cached | None:
        return self.taken.get(item) or self.untaken.get(item)

    def put(self, item: Item, cached: Cached) -> None:
        if self.get(item) is None:
            self.untaken[item] = cached
            self._untaken_bytes += len(cached.data)
            self._held.add(item)
            self.arrivals.announce()
        while self.taken and self._taken_bytes + self._untaken_bytes > self._limit_bytes():
            self.evict([next(iter(self.taken))])
        if self._untaken_bytes > (most_bytes := self._limit_bytes()):
            if all(limit - used > _HEADROOM_BYTES for limit, used in memory_limits()):
                most_bytes += _OVERRUN_BYTES
            while self._untaken_bytes > most_bytes:
                self.evict([next(iter(self.untaken))])
        self._pace_prefetching()

    def take(self, item: Item) -> Piece | Manifest:
        if cached := self.untaken.pop(item, None):
            self.taken[item] = cached
            self._untaken_bytes -= len(cached.data)
            self._taken_bytes += len(cached.data)
            self._pace_prefetching()
        elif isinstance(item, Attempt):  # Each span of a long build needs its manifests again.
            self.taken[item] = self.taken.pop(item)
        return self.taken[item].opened

    def evict(self, items: list[Item]) -> None:
        for item in items:
            if cached := self.taken.pop(item, None):
                self._taken_bytes -= len(cached.data)
            elif cached := self.untaken.pop(item, None):
                self._untaken_bytes -= len(cached.data)
            if not self._is_in_buffer(item):
                self._held.discard(item)
        self._pace_prefetching()

    def _pace_prefetching(self) -> None:
        self._set_prefetching(self._untaken_bytes < _PREFETCH_SHARE * self._limit_bytes())

    def _limit_bytes(self) -> float:
        return _CACHE_BYTES + _CACHE_SHARE_OF_MODEL * self._buffers.size_bytes
