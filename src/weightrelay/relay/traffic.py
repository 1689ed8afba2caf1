"""This module counts the bytes that a relay downloads over the link."""

import math

from weightrelay.codec.piece import Item, attempt_of, is_compacted
from weightrelay.protocol.reports import HISTORY_VERSIONS
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent

_WINDOW_S = 180  # This covers two training steps.


class Traffic:
    def __init__(self) -> None:
        self._began_at_s = now_s()
        self._bytes_by_second = Recent[int, int](_WINDOW_S)
        self._by_version = Recent[int, tuple[int, float]](HISTORY_VERSIONS)

    def add(self, item: Item, size_bytes: int) -> None:
        second, version = int(now_s()), attempt_of(item).version
        self._bytes_by_second[second] = self._bytes_by_second.get(second, 0) + size_bytes
        if not is_compacted(item):
            self._by_version[version] = self.crossed(version)[0] + size_bytes, now_s()

    def crossed(self, version: int) -> tuple[int, float]:
        """Returns the bytes downloaded so far for a version, and when the last of them came."""
        return self._by_version.get(version, (0, -math.inf))

    def bytes_per_s(self) -> int:
        since_s = max(self._began_at_s, now_s() - _WINDOW_S) - 1
        recent = (size for second, size in self._bytes_by_second.items() if second >= since_s)
        return round(sum(recent) / (now_s() - since_s))
