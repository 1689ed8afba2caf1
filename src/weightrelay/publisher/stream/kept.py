"""This module holds a stream that was kept whole, and frees each tensor once it is in the base."""

from collections.abc import Collection, Mapping

import numpy as np

from weightrelay.publisher.extents import Extents
from weightrelay.publisher.tensors import Arrays

_NOTHING = np.empty(0, np.uint8)


class Kept(Arrays):
    def __init__(
        self, tensors: Mapping[str, object], dtype: object, scales: Collection[str] = ()
    ) -> None:
        super().__init__(tensors, dtype, scales)
        self._sizes_bytes = [it.size_bytes for it in self.holdings]
        self._left_bytes = list(self._sizes_bytes)

    @property
    def left_bytes(self) -> int:
        """Returns how many bytes this rank has not coded, because other ranks coded them."""
        return sum(self._left_bytes)

    def forget(self, chunks: Extents) -> None:
        for name, offset_bytes, size_bytes in chunks:
            if (number := self._about.numbers.get(name)) is None:  # The chunk belongs to a file.
                continue
            start = offset_bytes - self._about.starts_bytes.item(number)
            held_bytes = min(start + size_bytes, self._sizes_bytes[number]) - max(start, 0)
            self._left_bytes[number] -= max(held_bytes, 0)
            if not self._left_bytes[number]:
                self._sources[number] = self._in_place[number] = _NOTHING
