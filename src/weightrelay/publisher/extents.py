"""An extent is a chunk, or a range of bytes in a chunk.

Extents are held as a table of arrays, so that no row needs a Python object.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from weightrelay.codec.placement import MAX_SPAN_CHUNKS
from weightrelay.weights.layout import Column, Layout

Selection = slice | Column | npt.NDArray[np.bool_]  # This selects some of a table's rows.


@dataclass(frozen=True, slots=True, eq=False)
class Extents:
    layout: Layout
    chunks: Column  # the chunk that each row lies in
    offsets_bytes: Column  # within that chunk
    sizes_bytes: Column

    @classmethod
    def whole(cls, layout: Layout, chunks: npt.ArrayLike) -> "Extents":
        indexes = np.asarray(chunks, np.int64)
        return cls(layout, indexes, np.zeros_like(indexes), layout.chunk_sizes_bytes[indexes])

    def __len__(self) -> int:
        return len(self.chunks)

    def __getitem__(self, rows: Selection) -> "Extents":
        return Extents(
            self.layout, self.chunks[rows], self.offsets_bytes[rows], self.sizes_bytes[rows]
        )

    def __iter__(self) -> Iterator[tuple[str, int, int]]:
        """Yields each row's tensor name, its offset in that tensor, and its size."""
        offsets, sizes = self.tensor_offsets_bytes.tolist(), self.sizes_bytes.tolist()
        return zip(self.names_of(self.tensors), offsets, sizes, strict=True)

    @property
    def size_bytes(self) -> int:
        return int(self.sizes_bytes.sum())

    @property
    def dtypes(self) -> Column:
        return self.layout.chunk_dtypes[self.chunks]

    @property
    def tensors(self) -> Column:
        return self.layout.chunk_tensors[self.chunks]

    @property
    def tensor_offsets_bytes(self) -> Column:
        return self.layout.chunk_offsets_bytes[self.chunks] + self.offsets_bytes

    def names_of(self, tensors: Column) -> list[str]:
        known = self.layout.tensors
        return [known[number].name for number in tensors.tolist()]

    def batches(self, limit_bytes: int, within: slice = slice(None)) -> Iterator[slice]:
        """Yields slices of the rows, each of at most `limit_bytes` unless it is a single row."""
        first, ends_bytes = within.start or 0, self.sizes_bytes[within].cumsum()
        start, done_bytes = 0, 0
        while start < len(ends_bytes):
            fitting = int(ends_bytes.searchsorted(done_bytes + limit_bytes, "right"))
            stop = min(max(fitting, start + 1), start + MAX_SPAN_CHUNKS)
            yield slice(first + start, first + stop)
            start, done_bytes = stop, int(ends_bytes[stop - 1])
