"""This module gives the standby buffer a new layout, and keeps the chunks that both layouts have.

A tensor that is added, dropped or resized shifts all the later tensors, and there is no room for a
third buffer. So the chunks are moved within the weights' file, which the new buffer reuses. Tensors
have the same order in every layout, so no chunk has to pass another.

The move is not trusted, since a reader or a cleanup job may have cost the file its memory (see
`mapping`). What the new buffer holds is found by hashing it.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import Column, Layout
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.mapping import is_reserved
from weightrelay.worker.room import header_of


class _Shift(NamedTuple):
    """This is the old and new place of a run of chunks in the weights' file."""

    from_bytes: int
    to_bytes: int
    size_bytes: int


@dataclass
class _Kept:
    """This lists the chunks to keep, by their rows in the new buffer."""

    rows: Column
    # These moves are still to be made, in file order.
    shifts: list[_Shift] = field(default_factory=list)
    # Making the new buffer destroys the small files, and whatever lies under its header.
    copies: dict[int, bytes] = field(default_factory=dict)


async def claim_with_chunks(buffers: Buffers, passes: Passes, whole: Layout) -> Buffer:
    """Does what `Buffers.claim_standby` does, but keeps the buffer's chunks across layouts.

    That costs a pass over the buffer, which is wasted if the active buffer holds a later version.
    """
    await buffers.make_writable(whole)
    old = buffers.unseal_standby()
    if old is None or is_reserved(old.path):
        return await buffers.claim_standby(whole)
    layout = (await buffers.select(whole)).layout
    if old.layout == layout:
        return await buffers.claim_standby(whole)
    kept = await in_thread(None, _pack, old, layout)
    new = await buffers.claim_standby(whole)
    await in_thread(None, _unpack, kept, new)
    await passes.find_out(new, kept.rows)
    return new


def _pack(old: Buffer, layout: Layout) -> _Kept:
    placed, header_bytes = old.layout.chunks_in(layout), len(header_of(layout))
    rows = np.flatnonzero(old.contents.hashes.any(axis=1) & (placed >= 0))
    kept = _Kept(placed[rows])
    from_bytes = len(old.header) + old.layout.chunk_edges_bytes[rows]
    is_copied = (rows >= old.layout.weights.chunk_count) | (from_bytes < header_bytes)
    for row in rows[is_copied].tolist():
        kept.copies[int(placed[row])] = bytes(old.view(old.layout.chunks[row]))
    rows = rows[~is_copied]
    breaks = np.flatnonzero((np.diff(rows) != 1) | (np.diff(placed[rows]) != 1)) + 1
    for run in filter(len, np.split(rows, breaks)):
        shift = _Shift(
            len(old.header) + int(old.layout.chunk_edges_bytes[run[0]]),
            header_bytes + int(layout.chunk_edges_bytes[placed[run[0]]]),
            old.layout.span_bytes(range(run[0], run[-1] + 1)),
        )
        if shift.from_bytes != shift.to_bytes:
            kept.shifts.append(shift)
    if header_bytes + layout.weights.size_bytes < len(old.header) + len(old.data):
        _shift(kept, old)  # A file that shrinks has room for both places only before it does.
    return kept


def _unpack(kept: _Kept, new: Buffer) -> None:
    _shift(kept, new)
    for row, data in kept.copies.items():
        new.take_pages(slice(row, row + 1))
        new.view(new.layout.chunks[row])[:] = data


def _shift(kept: _Kept, buffer: Buffer) -> None:
    """Makes the moves in an order in which no chunk is overwritten before it has moved."""
    down = [it for it in kept.shifts if it.to_bytes < it.from_bytes]
    up = [it for it in reversed(kept.shifts) if it.to_bytes > it.from_bytes]
    if kept.shifts:
        buffer.move_bytes([*down, *up])
    kept.shifts = []
