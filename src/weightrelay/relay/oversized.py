"""This module streams to the workers a keyframe that the relay has no room to keep.

Fetching the whole keyframe would only evict each piece from memory, and a host of a replica needs
just its part. So the relay fetches only the pieces that its workers say they need next. See
journal/join-speed.md.
"""

from collections.abc import Callable
from functools import partial
from itertools import islice

from weightrelay.codec.piece import Item
from weightrelay.protocol.announcements import Series
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.runtime.tasks import SingleFlight
from weightrelay.storage.cache import PieceCache

# One worker may fill this share of the relay's memory with a keyframe's pieces.
_AHEAD_SHARE = 0.25
_MOST_ITEMS = 1024  # At most this many are in flight, whatever the workers ask for.


class OversizedKeyframes:
    def __init__(
        self,
        watcher: HeadWatcher,
        cache: PieceCache,
        is_crossing_whole: Callable[[Series], bool],
        fetch_chain: Callable[[Series], object],
    ) -> None:
        """Makes the fetcher. `fetch_chain` starts fetching the deltas after a keyframe."""
        self._watcher, self._cache = watcher, cache
        self._is_crossing_whole, self._fetch_chain = is_crossing_whole, fetch_chain
        self._flights = SingleFlight[Item, None]()

    def __contains__(self, item: Item) -> bool:
        return item in self._flights

    def ahead_bytes(self, series: Series) -> int:
        """Returns how far ahead a worker may ask, or 0 unless the series is oversized."""
        cache, keyframes = self._cache, self._watcher.state.keyframes
        found = next((it for it in keyframes if (it.entry.attempt, it.compacted) == series), None)
        if not found or self._is_crossing_whole(series):
            return 0
        is_begun = cache.held[series] > 1 or series.attempt in cache.blobs.reservations
        fits = is_begun or found.size_bytes <= cache.blobs.files.free_bytes()
        if fits and not cache.has_overflowed(series.attempt):
            return 0
        return max(1, int(_AHEAD_SHARE * cache.memory.limit_bytes))

    def fetch(self, series: Series, needed: int) -> None:
        if not self.ahead_bytes(series):
            return
        if not self._flights and series.version == self._watcher.state.keyframes[-1].version:
            self._fetch_chain(series)
        room = max(0, _MOST_ITEMS - len(self._flights))
        for item in islice(series.items(needed & ~self._cache.held[series]), room):
            self._flights.start(item, partial(self._cache.obtain, item))
