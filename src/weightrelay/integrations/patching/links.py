"""This module defines the map from a checkpoint's elements to a rank's memory.

A tensor is seen as a matrix whose columns are its last dimension. A *link* says that element (r, c)
lies in one storage at the cell `base + rows[r] + columns[c]`, where a *cell* is as wide as the
element. That describes slices, transposes, padding and the tiles of most kernels. A tensor has one
link for each copy that the rank holds of it, or of a part of it.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from weightrelay.errors import WeightRelayError

Table = NDArray[np.int64]
Axes = tuple[tuple[int, int], ...]  # This has each axis's size and stride, outermost first.

CELL_DTYPES = {1: torch.int8, 2: torch.int16, 4: torch.int32}  # The keys are widths in bytes.
INDEX_DTYPES = {4: torch.int32, 8: torch.int64}
ABSENT = -1  # In a `Table`, this marks a row or a column that the link doesn't have.
_NARROW_CELLS = 1 << 30  # Below this, the sum of any two entries of tables fits in 32 bits.
_BLOCK_CELLS = 1 << 22  # This bounds the temporary memory of a pass over a whole tensor.


class NeedsFullLoad(WeightRelayError):
    """The rank can't take this patch, or any patch. The message gives the reason."""


def failure_of(step: Callable[[], object]) -> str:
    """Runs the step, and returns why it has failed, or "" if it hasn't."""
    try:
        step()
    except WeightRelayError as error:
        return str(error) or type(error).__name__
    except Exception as error:  # An engine's own code may raise anything.
        return f"{type(error).__name__}: {error}"
    return ""


@dataclass(frozen=True, slots=True)
class Link:
    storage: str
    storage_bytes: int
    width: int  # This is a cell's size in bytes.
    base: int
    shape: tuple[int, int]  # This is the tensor's shape as a matrix.
    box: tuple[range, range]  # This is the bounding box of the link's rows and columns.
    # These two are on the storage's device. An absent entry is so negative that any sum is too.
    rows: Any
    columns: Any
    axes: tuple[Axes, Axes] | None  # These describe the box, if it is a strided view.

    def holds(self, storage: Any, tensor: Any) -> bool:
        """Returns whether the link's cells have exactly the bits of this checkpoint tensor."""
        blocks = self._blocks(storage, tensor)
        return all(memory[index].equal(values) for memory, index, values in blocks)

    def write(self, storage: Any, tensor: Any) -> None:
        """Writes the link's part of this checkpoint tensor into the storage."""
        for memory, index, values in self._blocks(storage, tensor):
            memory[index] = values

    def _blocks(self, storage: Any, tensor: Any) -> Iterator[tuple[Any, Any, Any]]:
        """Yields some rows at a time, as memory, an index into it, and the tensor's bits there."""
        cells = cells_of(storage, self.width)
        matrix = tensor.detach().reshape(self.shape).view(cells.dtype)
        box_rows, box_columns = self.box
        step = max(1, _BLOCK_CELLS // self.shape[1])
        if self.axes:
            (_, *sizes), strides = zip(*self.axes[0], *self.axes[1], strict=True)
            tile_rows = len(box_rows) // self.axes[0][0][0]
            box = matrix[box_rows.start : box_rows.stop, box_columns.start : box_columns.stop]
            offset = self.base
            for rows in box.split(-(-step // tile_rows) * tile_rows):
                values = rows.to(cells.device).view(-1, *sizes)
                yield cells.as_strided(values.shape, strides, offset), ..., values
                offset += len(values) * strides[0]
            return
        for start in box_rows[::step]:
            some = slice(start, min(start + step, box_rows.stop))
            rows = self.rows[some]
            has_row, has_column = rows >= 0, self.columns >= 0
            index = rows[has_row, None] + self.columns[has_column] + self.base
            yield cells, index, matrix[some].to(cells.device)[has_row][:, has_column]


@dataclass(frozen=True, slots=True)
class Map:
    """This is what one rank has learned and verified about one layout."""

    # This has each tensor's number of elements, and their width.
    tensors: Mapping[str, tuple[int, int]]
    links: Mapping[str, list[Link]]  # The keys are tensors' names.
    sizes_bytes: Mapping[str, int]  # These are the storages that the links explain completely.
    # These storages depend on the weights in another way. Their layers must be reloaded.
    derived: frozenset[str]
    # These tensors have an element that no rank has a link for. Such a tensor feeds a derived
    # storage, or is packed into memory that can't be seen, or is not used at all.
    unplaced: frozenset[str]
    ties: Mapping[str, str]  # This maps a tensor to the tensor that it must equal.


class Linker:
    """This class makes links that share their tables, since layers and experts repeat a few."""

    def __init__(self) -> None:
        self._tables: dict[tuple[bytes, Any, Any], Any] = {}

    def link(self, name: str, storage: Any, width: int, rows: Table, columns: Table) -> Link:
        """Makes a link. `rows` has the cells of one column, and `columns` those of one row."""
        has_rows, has_columns = np.flatnonzero(rows != ABSENT), np.flatnonzero(columns != ABSENT)
        crossing = np.intersect1d(rows[has_rows], columns[has_columns], assume_unique=True)[0]
        least_row, least_column = rows[has_rows].min(), columns[has_columns].min()
        is_wide = max(len(storage) // width, len(rows) * len(columns)) >= _NARROW_CELLS
        box_rows, box_columns = (range(it[0], it[-1] + 1) for it in (has_rows, has_columns))
        is_full = len(has_rows) == len(box_rows) and len(has_columns) == len(box_columns)
        axes = _axes_of(rows[has_rows]), _axes_of(columns[has_columns])
        return Link(
            storage=name,
            storage_bytes=len(storage),
            width=width,
            base=int(least_row + least_column - crossing),
            shape=(len(rows), len(columns)),
            box=(box_rows, box_columns),
            rows=self._shared(rows, least_row, is_wide, storage.device),
            columns=self._shared(columns, least_column, is_wide, storage.device),
            axes=axes if is_full and all(axes) else None,
        )

    def _shared(self, table: Table, least: int, is_wide: bool, device: Any) -> Any:
        dtype, absent = ("i8", -(1 << 62)) if is_wide else ("i4", -(1 << 30))
        entries = np.where(table == ABSENT, absent, table - least).astype(dtype)
        if (key := (entries.tobytes(), dtype, device)) not in self._tables:
            self._tables[key] = torch.from_numpy(entries).to(device)
        return self._tables[key]


def _axes_of(cells: Table) -> Axes:
    """Returns the axes of the strided view whose elements lie at these cells, or () if none has.

    A slice has one axis. A kernel's tiles have one more for each level of tiling.
    """
    axes: Axes = ()
    while len(cells) > 1:
        steps = np.diff(cells)
        size = int(np.append(steps != steps[0], True).argmax()) + 1
        if steps[0] <= 0 or len(cells) % size:
            return ()
        if (np.diff(cells.reshape(-1, size)) != steps[0]).any():
            return ()
        axes, cells = ((size, int(steps[0])), *axes), cells[::size]
    return axes or ((1, 1),)


def cells_of(storage: Any, width: int) -> Any:
    """Returns a view of a storage's bytes as cells of that width."""
    return storage[: len(storage) - len(storage) % width].view(CELL_DTYPES[width])


def index_bytes(storage_bytes: int, width: int) -> int:
    """Returns the size of the narrowest integer that can number a storage's cells."""
    return 4 if storage_bytes // width < _NARROW_CELLS else 8
