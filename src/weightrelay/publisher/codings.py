"""This module holds coded chunks between the coding kernel and a piece, on one rank or two."""

from collections.abc import Iterable, Iterator

import msgspec
import numpy as np

from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Column

_SIZE = np.dtype("<u4")


class Codings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Holds the codings of consecutive chunks or edges. Each field has their values end to end."""

    first: int
    body: memoryview
    table: bytes  # the size of each coding
    hashes: bytes

    @classmethod
    def of(cls, first: int, body: bytes | memoryview, sizes: Column, hashes: bytes) -> "Codings":
        return cls(first, memoryview(body), sizes.astype(_SIZE).tobytes(), hashes)

    @property
    def run(self) -> range:
        return range(self.first, self.first + len(self.table) // _SIZE.itemsize)

    @property
    def sizes_bytes(self) -> Column:
        return np.frombuffer(self.table, _SIZE).astype(np.int64)

    def split(self, runs: Iterable[range]) -> Iterator["Codings"]:
        """Splits the rows in order among `runs`, which renumber them. The body isn't copied."""
        edges_bytes, stop = np.append(0, self.sizes_bytes.cumsum()), 0
        for run in runs:
            start, stop = stop, stop + len(run)
            yield Codings(
                run.start,
                self.body[edges_bytes[start] : edges_bytes[stop]],
                self.table[start * _SIZE.itemsize : stop * _SIZE.itemsize],
                self.hashes[start * HASH_BYTES : stop * HASH_BYTES],
            )

    def within(self, wanted: range) -> "Codings | None":
        if not (both := range(max(wanted.start, self.first), min(wanted.stop, self.run.stop))):
            return None
        return self if both == self.run else [*self.split([range(self.first, both.start), both])][1]
