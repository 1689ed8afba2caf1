"""A patch says which elements differ between two versions of one layout, with old and new bits.

A worker proves a delta into a patch without writing its buffer, engines' ranks read the patch one
tensor at a time, and after the commit the worker applies it to the buffer. See journal/patches.md.

A patch is flat bytes, so that processes can share it, and it can be read while it grows:

    header     a magic word, the layout's hash, and a random number that identifies this patch
    directory  for each chunk: pending, unchanged, left out, or where its record starts
    records    one for each changed chunk, in any order (kernel/records.h)

An entry of the directory is one aligned word, and is written after its record. Each record carries
a checksum and the patch's identity, on which the entry for "unchanged" depends too. So rot,
or memory that has been reused for another patch, raises Corrupt and never gives wrong changes.
"""

import secrets
import struct
from collections.abc import Sequence
from enum import Enum, auto
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
from blake3 import blake3

from weightrelay.codec import _kernel, tables
from weightrelay.codec.planes import scratch
from weightrelay.codec.tables import ABSENT, LEFT_OUT, NO_CHANGES, Buffer, ByteRows, Places, Proved
from weightrelay.errors import Corrupt
from weightrelay.weights.layout import CHUNK_BYTES, Column, Layout, as_column

_MAGIC = b"WRPATCH1"
_HEADER = struct.Struct("<8s32sQ")
_RECORD_SIZES = struct.Struct("<24xII")  # `count` and `gap_bytes` of a record's header
_IDENTITY_BITS = 62
_PENDING = 0


class State(Enum):
    """What a patch knows of one tensor."""

    PENDING = auto()  # Some of its chunks have not been published yet.
    READY = auto()
    LEFT_OUT = auto()  # A chunk had no base or didn't fit, so the tensor must be loaded whole.


class Changes(NamedTuple):
    """The changed elements of one tensor. Where elements share bytes, as in F4, it lists bytes."""

    positions: npt.NDArray[np.int64]  # ascending, in the flattened tensor
    old: npt.NDArray[np.unsignedinteger[Any]]  # the bits, as integers of the element's size
    new: npt.NDArray[np.unsignedinteger[Any]]


def least_bytes(layout: Layout) -> int:
    """Returns the size of a patch with no records. Each change adds twice its size, plus a byte."""
    return _HEADER.size + 8 * layout.chunk_count


class Patch:
    """Reads a patch, which another thread or process may still be writing.

    It keeps a view of its memory, so a mapping can be closed only once this object is gone.
    """

    def __init__(self, memory: Buffer, layout: Layout) -> None:
        """Raises Corrupt unless `memory`, which may be read-only, holds a patch of this layout."""
        self.layout = layout
        self._memory = _bytes_of(memory)
        if len(self._memory) < least_bytes(layout):
            raise Corrupt("the patch is too short for its layout")
        magic, layout_hash, identity = _HEADER.unpack_from(self._memory)
        if (magic, layout_hash) != (_MAGIC, _hash_of(layout)) or identity >> _IDENTITY_BITS:
            raise Corrupt("the memory holds no patch of this layout")
        self.identity: int = identity
        self._unchanged = LEFT_OUT - 1 - identity
        self._directory = np.frombuffer(self._memory, np.int64, layout.chunk_count, _HEADER.size)

    def state(self, tensor_number: int) -> State:
        """`tensor_number` is the tensor's position in `layout.tensors`."""
        return _state_of(self._entries_of(tensor_number)[1])

    def changes(self, tensor_number: int) -> Changes:
        """Expands one tensor's changes into new arrays.

        Raises LookupError unless the tensor is READY, and Corrupt if the patch is damaged.
        """
        first_chunk, entries = self._entries_of(tensor_number)
        tensor = self.layout.tensors[tensor_number]
        if (state := _state_of(entries)) is not State.READY:
            raise LookupError(f"the patch has no changes for {tensor.name!r}: it is {state.name}")
        entries[entries == self._unchanged] = NO_CHANGES
        each = tables.element_bytes(tensor.dtype)
        label = self.identity + first_chunk
        arrays = _kernel.expand_records(
            self._memory, entries.tobytes(), label, each, tensor.size_bytes, scratch.view
        )
        if arrays is None:
            raise Corrupt(f"the patch of {tensor.name!r} is damaged, or has been replaced")
        positions, old, new = arrays
        bits = np.dtype(f"u{each}")
        return Changes(
            np.frombuffer(positions, np.int64), np.frombuffer(old, bits), np.frombuffer(new, bits)
        )

    @property
    def memory(self) -> memoryview:
        """A record in it can be read only with its label, which is `identity` plus its chunk."""
        return self._memory

    def published(self) -> tuple[npt.NDArray[np.bool_], Column]:
        """Says for each chunk whether it is published, and if so gives the start of its record, or
        NO_CHANGES, or LEFT_OUT. Raises Corrupt if the patch has been replaced."""
        entries = self._directory.copy()
        self._check_identity()
        return entries != _PENDING, np.where(entries == self._unchanged, NO_CHANGES, entries)

    def lists_alike(self, chunk: int, other: int) -> bool:
        """Says whether two published chunks have equal changes. It doesn't look at their seals."""
        return self._body_of(chunk) == self._body_of(other)

    def left_out(self) -> Column:
        """Returns the chunks that were proved but have no record. They must be decoded in place."""
        return np.flatnonzero(self._directory == LEFT_OUT)

    def apply(self, chunks: range | Column, out: Places, checks: ByteRows) -> npt.NDArray[np.bool_]:
        """Patches these chunks in place, reads them back, and says which now have their `checks`.

        Only new bits are stored, so a chunk may be patched twice, or again after an interruption.
        A chunk whose record is missing or damaged is not written.
        """
        chunks, layout = as_column(chunks), self.layout
        if not np.array_equal(out.sizes, layout.chunk_sizes_bytes[chunks]):
            raise ValueError("the rows do not have their chunks' sizes")
        starts, end = self._directory[chunks], len(self._memory)
        numbers = np.where((starts > 0) & (starts < end), 0, ABSENT)
        records = Places([self._memory], starts, end - starts, numbers)
        found = tables.apply_rows(records, out, layout.chunk_dtypes[chunks], self.identity + chunks)
        return np.asarray((found == checks).all(axis=1))

    def _entries_of(self, tensor_number: int) -> tuple[int, Column]:
        """Returns the tensor's first chunk, and a copy of its part of the directory."""
        number, edges = (
            range(len(self.layout.tensors))[tensor_number],
            self.layout.tensor_chunk_edges,
        )
        self._check_identity()
        first = edges.item(number)
        return first, self._directory[first : edges.item(number + 1)].copy()

    def _check_identity(self) -> None:
        if _HEADER.unpack_from(self._memory)[2] != self.identity:
            raise Corrupt("the patch has been replaced by another in the same memory")

    def _body_of(self, chunk: int) -> bytes:
        if (start := self._directory.item(chunk)) == self._unchanged:
            return b""
        if not 0 < start <= len(self._memory) - _RECORD_SIZES.size:
            raise Corrupt(f"the patch has no record of chunk {chunk}")
        count, gap_bytes = _RECORD_SIZES.unpack_from(self._memory, start)
        each = tables.element_bytes(self.layout.chunks[chunk].tensor.dtype)
        return bytes(self._memory[start + _RECORD_SIZES.size :][: 2 * count * each + gap_bytes])


class PatchWriter(Patch):
    """Fills a patch, from any number of threads. The patch never grows beyond its memory."""

    def __init__(
        self, memory: Buffer, layout: Layout, record_limit_bytes: int = CHUNK_BYTES
    ) -> None:
        """Begins an empty patch over whatever `memory` holds. No other writer may still use it.

        A chunk whose record would pass the limit is left out, so that a few dense tensors don't
        take the room of many sparse ones. By default that is a BF16 chunk with 40% changed.
        """
        view, start = _bytes_of(memory), least_bytes(layout)
        if len(view) < start:
            raise ValueError(f"a patch of this layout needs at least {start} bytes")
        np.frombuffer(view, np.int64, layout.chunk_count, _HEADER.size)[:] = _PENDING
        _HEADER.pack_into(view, 0, _MAGIC, _hash_of(layout), secrets.randbits(_IDENTITY_BITS))
        super().__init__(view, layout)
        self._space = tables.RecordSpace(view, np.array([start], np.int64), record_limit_bytes)

    @property
    def used_bytes(self) -> int:
        """No byte of the memory beyond this many has been touched."""
        return int(self._space.used_bytes[0])

    def prove(self, chunks: range | Column, links: Sequence[Places], base: Places | None) -> Proved:
        """Decodes each chunk's codings against its base, which is not written, in one native call.

        Readers see nothing until `publish`, so that the caller can first compare the hashes. The
        records of a proof that is never published keep their room.
        """
        chunks, layout = as_column(chunks), self.layout
        sizes, dtypes = layout.chunk_sizes_bytes[chunks], layout.chunk_dtypes[chunks]
        return tables.prove_rows(links, base, sizes, dtypes, self.identity + chunks, self._space)

    def publish(self, chunks: range | Column, proved: Proved) -> None:
        """Shows readers what `prove` gave for these chunks. Those that failed stay as they were."""
        starts = proved.record_starts[proved.ok]
        entries = np.where(starts == NO_CHANGES, self._unchanged, starts)
        self._directory[as_column(chunks)[proved.ok]] = entries

    def publish_unchanged(self, chunks: range | Column) -> None:
        """Shows readers that these chunks are the same in both versions, without reading them."""
        self._directory[as_column(chunks)] = self._unchanged


def _state_of(entries: Column) -> State:
    listed = entries.tolist()
    if LEFT_OUT in listed:
        return State.LEFT_OUT
    return State.PENDING if _PENDING in listed else State.READY


def _bytes_of(memory: Buffer) -> memoryview:
    return np.frombuffer(memory, np.uint8).data


@lru_cache(maxsize=4)
def _hash_of(layout: Layout) -> bytes:
    return blake3(layout.encoded).digest()
