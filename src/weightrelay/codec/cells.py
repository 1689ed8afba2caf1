"""The native loops by which an engine's rank takes a patch. `integrations.patching` calls them.

A *storage* is some of the engine's memory, and a *cell* is one element's place in it. Staging reads
a patch's records straight into *blocks* of cells and new values. The exchange swaps a block's
values with the storage's. The *sums* are the linear checksums of `torch_sums.sums_of`, for all
storages end to end in one array.

Several threads may work on different rows of the same tables, and no call holds the GIL. A call
raises ValueError if a row leads outside its memory. The tables are as in kernel/cells.h.
"""

import mmap
import threading
from collections.abc import Sequence
from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from weightrelay.codec import _kernel
from weightrelay.codec.planes import scratch
from weightrelay.codec.tables import Buffer
from weightrelay.weights.layout import Column

Table = NDArray[np.void]
SUMS_COLUMNS = 4096
SUMS_ROW_BYTES = 8 * SUMS_COLUMNS
MOST_BLOCK_BYTES = 1 << 28


def _row(*fields: str) -> np.dtype[Any]:
    return np.dtype([(name, np.int64) for name in fields])


# One chunk's record, and the link that leads element (r, c) to base + rows[r] + columns[c].
JOB = _row(
    *("record_start", "label", "first_element", "element_count"),
    *("rows_at", "row_count", "columns_at", "column_count", "base"),
)
# The changes of some jobs to one storage. In the room, their values follow their cells.
BLOCK = _row(
    *("storage", "storage_bytes", "sums_at", "width", "index_bytes", "first_job", "job_count"),
    *("start", "count", "old_sum"),  # Staging sets these. The sum is wrapped to the width.
    *("is_exchanged", "is_wrong"),  # A block is wrong if it has replaced values of another sum.
)
SPAN = _row("storage", "first_row", "row_count", "sums_at")  # some rows of one storage's sums


class Staged(IntEnum):
    DONE = 0
    DAMAGED = 1  # A record has rotted, or belongs to another patch.
    NO_ROOM = 2


class _Spare(threading.local):
    def __init__(self) -> None:
        # The block in hand grows here. Only the pages that get used cost memory.
        self.memory = mmap.mmap(-1, MOST_BLOCK_BYTES, flags=mmap.MAP_PRIVATE)


class Stager:
    """Stages the blocks of one patch."""

    def __init__(self, patch: Buffer, entries: Column, sums: Column) -> None:
        """`entries` has the tables of all links, and `sums` receives every staged change."""
        self._patch, self._entries, self._sums, self._spare = patch, entries, sums, _Spare()

    def stage(self, jobs: Table, blocks: Table, room: Buffer, used_bytes: Column) -> Staged:
        """Appends the blocks to `room`, whose `used_bytes` is one number that all threads raise."""
        given = self._patch, jobs, self._entries, blocks, self._sums, room, used_bytes
        return Staged(_kernel.stage_blocks(*given, self._spare.memory, scratch.view))


def exchange(storages: tuple[Buffer, ...], blocks: Table, room: Buffer, *, wanted: bool) -> None:
    """Exchanges the blocks whose `is_exchanged` is not yet as wanted, so False undoes a patch."""
    _kernel.exchange_blocks(storages, blocks, room, wanted)


def sums_edges(sizes_bytes: Sequence[int]) -> Column:
    """Returns where the sums of each of these storages begin, and where the last ones end."""
    return np.cumsum([0, *(SUMS_COLUMNS + it // SUMS_ROW_BYTES + 1 for it in sizes_bytes)])


def spans_of(sizes_bytes: Sequence[int], most_rows: int) -> Table:
    """Returns spans that cover each of these storages once."""
    edges = sums_edges(sizes_bytes).tolist()
    spans = [
        (number, first, min(most_rows, rows - first), edges[number])
        for number, rows in enumerate(it // SUMS_ROW_BYTES + 1 for it in sizes_bytes)
        for first in range(0, rows, most_rows)
    ]
    return np.array(spans, SPAN)


def add_spans(storages: tuple[Buffer, ...], spans: Table, sums: Column) -> None:
    """Reads these spans once, and adds them to `sums`."""
    _kernel.add_spans(storages, spans, sums)
