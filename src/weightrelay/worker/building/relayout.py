"""Gives the standby buffer another layout, and keeps the chunks that both layouts have.

A tensor that is added, dropped or resized shifts all that lie after it, and there is no room for a
third buffer. So the chunks are moved within the weights' file, which the new buffer is made out of.
Tensors have the same order in every layout, so no chunk has to pass another.

The move is not trusted, since a reader or a cleaner may have cost the file its memory (see
`mapping`). What the new buffer holds is found by hashing it.
"""

from dataclasses import dataclass, field
from itertools import groupby
from typing import NamedTuple

from weightrelay.codec.chunk import hash_chunks
from weightrelay.codec.piece import all_spans
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout
from weightrelay.worker.buffers import Buffer, Buffers

_HASHING_THREADS = 8


class _Shift(NamedTuple):
    """One chunk's places in the weights' file."""

    from_bytes: int
    to_bytes: int
    size_bytes: int


@dataclass
class _Kept:
    """Chunks are named by their indexes in the new layout."""

    indexes: set[int] = field(default_factory=set)
    shifts: list[_Shift] = field(default_factory=list)  # that are still to be made, in file order
    # Making the new buffer destroys the small files, and whatever lies under its header.
    copies: dict[int, bytes] = field(default_factory=dict)


async def claim_with_chunks(buffers: Buffers, layout: Layout) -> Buffer:
    """As `Buffers.claim_standby`. It costs a pass over the buffer, which is wasted if the active
    one holds a later version."""
    old = buffers.unseal_standby()
    if old is None or old.layout == layout:
        return await buffers.claim_standby(layout)
    kept = await in_thread(None, _pack, old, layout)
    new = await buffers.claim_standby(layout)
    await in_thread(None, _unpack, kept, new)
    await find_what_it_holds(new, kept.indexes)
    return new


async def find_what_it_holds(buffer: Buffer, indexes: set[int]) -> None:
    """Hashes those of these chunks whose hashes are not known."""

    def is_unknown(index: int) -> bool:
        return index in indexes and buffer.holds[index] is None

    async def look_at(span: range) -> None:
        for run in [[*group] for unknown, group in groupby(span, is_unknown) if unknown]:
            async with buffer.writing(chunks := range(run[0], run[-1] + 1)):
                hashes = await in_thread(None, hash_chunks, map(buffer.view, buffer.chunks(chunks)))
                buffer.note_hashes(chunks, [*hashes])

    await map_bounded(all_spans(buffer.layout), look_at, width=_HASHING_THREADS)


def _pack(old: Buffer, layout: Layout) -> _Kept:
    kept, header_bytes = _Kept(), len(encode_header(layout))
    for chunk, chunk_hash in zip(old.layout.chunks, old.holds, strict=True):
        if chunk_hash is None or (placed := layout.find(chunk.key)) is None:
            continue
        kept.indexes.add(placed.index)
        from_bytes = len(old.header) + chunk.start_bytes
        to_bytes = header_bytes + placed.start_bytes
        if chunk.tensor.is_file or from_bytes < header_bytes:
            kept.copies[placed.index] = bytes(old.view(chunk))
        elif from_bytes != to_bytes:
            kept.shifts.append(_Shift(from_bytes, to_bytes, chunk.size_bytes))
    if header_bytes + layout.weights.size_bytes < len(old.header) + len(old.data):
        _shift(kept, old)  # A file that shrinks has room for both places only before it does.
    return kept


def _unpack(kept: _Kept, new: Buffer) -> None:
    _shift(kept, new)
    for index, data in kept.copies.items():
        new.view(new.layout.chunks[index])[:] = data


def _shift(kept: _Kept, buffer: Buffer) -> None:
    """In this order, a chunk has always left its place before another is written there."""
    down = [it for it in kept.shifts if it.to_bytes < it.from_bytes]
    up = [it for it in reversed(kept.shifts) if it.to_bytes > it.from_bytes]
    if kept.shifts:
        buffer.move_bytes([*down, *up])
    kept.shifts = []
