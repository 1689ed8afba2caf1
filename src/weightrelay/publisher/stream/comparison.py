"""This module checks that the ranks' shares of a replicated stream equal what rank 0 was given.

Each other rank takes checksums of its share of every tensor, and rank 0 takes checksums of the same
elements in its own stream. The checksums are additive, so rank 0 needn't know the boundaries
between the other ranks' shares. A device sums its own tensors, so only a rank's share crosses the
device's bus. See journal/streams.md.
"""

import threading
from collections.abc import Iterator
from functools import partial

import numpy as np

from weightrelay.codec import cells
from weightrelay.publisher.casting import carrier_of, dtype_of
from weightrelay.publisher.tensors import Lazy, Read, Source, bits_in_place, read_elements
from weightrelay.weights.layout import Column

_SLICE_BYTES = 512 * cells.SUMS_ROW_BYTES  # One thread sums this much at a time.
_MULTIPLIERS = np.array([0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB], np.uint64)


class Checksums:
    """Accumulates the row and column sums of `codec.cells` for one rank's stream."""

    def __init__(self) -> None:
        self.by_name: dict[str, int] = {}  # a digest of each tensor's row sums
        # the column sums of all the tensors together
        self.columns = np.zeros(cells.SUMS_COLUMNS, np.int64)
        self._lock = threading.Lock()

    def reads(self, name: str, source: Source, array_name: str, elements: range) -> Iterator[Read]:
        """Yields calls that add these elements, which must begin at a boundary between rows."""
        carrier = carrier_of(dtype := dtype_of(name, array_name))

        def add(some: range) -> None:
            start_bytes, size_bytes = some.start * carrier.itemsize, len(some) * carrier.itemsize
            if isinstance(source, Lazy) and source.has_sums:
                sums = source.sums(some)
            elif (bits := bits_in_place(source)) is not None:
                sums = _sums_of(bits[start_bytes:][:size_bytes])
            else:
                read_elements(name, source, dtype, some.start, copy := np.empty(len(some), carrier))
                sums = _sums_of(copy.view(np.uint8))
            rows = sums[cells.SUMS_COLUMNS :][: -(-size_bytes // cells.SUMS_ROW_BYTES)]
            digest = _digest(rows, start_bytes // cells.SUMS_ROW_BYTES)
            with self._lock:
                self.columns += sums[: cells.SUMS_COLUMNS]
                self.by_name[name] = self.by_name.get(name, 0) ^ digest

        is_on_device = isinstance(source, Lazy) and source.has_sums
        step = (16 if is_on_device else 1) * _SLICE_BYTES // carrier.itemsize
        return (partial(add, elements[it : it + step]) for it in range(0, len(elements), step))


def _sums_of(bits: np.ndarray[tuple[int], np.dtype[np.uint8]]) -> Column:
    row_count = len(bits) // cells.SUMS_ROW_BYTES + 1
    sums = np.zeros(cells.SUMS_COLUMNS + row_count, np.int64)
    cells.add_spans((bits,), np.array([(0, 0, row_count, 0)], cells.SPAN), sums)
    return sums


def _digest(rows: Column, first: int) -> int:
    """Returns the XOR of the SplitMix64 hashes of each row's sum and number."""
    numbers = np.arange(first, first + len(rows), dtype=np.uint64)
    mixed = rows.view(np.uint64) + numbers * _MULTIPLIERS[0]
    for multiplier in _MULTIPLIERS[1:]:
        mixed = (mixed ^ mixed >> 30) * multiplier
    return int(np.bitwise_xor.reduce(mixed ^ mixed >> 31))
