"""A piece: a run of coded chunks, with its own name and checksum. See docs/format.md."""

import re
import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from weightrelay.codec import envelope, packing
from weightrelay.codec.placement import (
    MAX_SPAN_BYTES,
    MAX_SPAN_CHUNKS,
    PIECES_PER_RANGE,
)
from weightrelay.codec.tables import Places, hash_rows
from weightrelay.errors import Corrupt
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, Column, as_column

MAGIC, _SLICE_MAGIC = b"WRP2", b"WRS2"
_PLAIN_MAGIC, _PLAIN_SLICE_MAGIC = b"WRP1", b"WRS1"  # with a plain table of sizes, and no hashes
_MAGICS = (MAGIC, _SLICE_MAGIC, _PLAIN_MAGIC, _PLAIN_SLICE_MAGIC)
# magic, attempt (version, fence, nonce), index, compacted, first chunk, chunk count
_HEADER = struct.Struct("<4sQQQIBII")
# A slice's header goes on: the index of the first slice, and how many there are.
_SLICES = struct.Struct("<II")
# The bytes of the table of sizes, and how many hashes follow that.
_TABLES = struct.Struct("<HH")
MAX_FRAMING_BYTES = _HEADER.size + _SLICES.size + 4 * MAX_SPAN_CHUNKS  # before the hashes

# The largest piece is a span that doesn't shrink at all, with its framing. A delta's is at most a
# sixteenth of a range and one chunk more.
MAX_PIECE_BYTES = MAX_SPAN_BYTES + CHUNK_BYTES


class Attempt(msgspec.Struct, frozen=True, array_like=True, order=True):
    """One call of `publish`. A failed attempt and its retry share a version, but not a fence."""

    version: int
    fence: int
    nonce: int

    def __post_init__(self) -> None:
        if not all(0 <= field < 1 << 63 for field in (self.version, self.fence, self.nonce)):
            raise Corrupt("an attempt's numbers are out of range")

    def __str__(self) -> str:
        return f"{self.version}-{self.fence}-{self.nonce:016x}"

    @classmethod
    def parse(cls, text: str) -> "Attempt":
        match = re.fullmatch(r"([0-9]{1,19})-([0-9]{1,19})-([0-9a-f]{16})", text)
        if match is None:
            raise Corrupt(f"{text[:80]!r} does not name an attempt")
        return cls(int(match[1]), int(match[2]), int(match[3], 16))


class PieceName(msgspec.Struct, frozen=True, gc=False):
    """Every hop hashes a piece's name dozens of times, which a Struct does in C."""

    attempt: Attempt
    index: int
    # A compacted piece holds the same chunks as the trainer's piece, coded without a base.
    compacted: bool = False

    def __str__(self) -> str:
        return f"{self.attempt}/{self.leaf}"

    @property
    def leaf(self) -> str:
        return f"{'k' if self.compacted else 'p'}{self.index}"

    @property
    def turn(self) -> int:
        """For dealing pieces out among nodes, modulo their number. The index won't do, since in a
        usual delta every index is a multiple of PIECES_PER_RANGE."""
        return self.index + self.index // PIECES_PER_RANGE

    @classmethod
    def parse(cls, attempt: str, leaf: str) -> "PieceName":
        match = re.fullmatch(r"([pk])([0-9]{1,9})", leaf)
        if match is None:
            raise Corrupt(f"{leaf[:80]!r} does not name a piece")
        return cls(Attempt.parse(attempt), int(match[2]), match[1] == "k")


# A piece, or the manifest of an attempt.
Item = PieceName | Attempt


def attempt_of(item: Item) -> Attempt:
    return item if isinstance(item, Attempt) else item.attempt


def is_compacted(item: Item) -> bool:
    return isinstance(item, PieceName) and item.compacted


@dataclass(frozen=True, eq=False)
class Piece:
    """A chunk's coding may be too large for one piece. Consecutive pieces, called slices, then have
    the same span, and each holds a part of the coding. They are decoded after `join_slices`."""

    name: PieceName
    span: range  # of chunk indexes: in a delta, not necessarily whole spans
    payload: memoryview  # the coded chunks, end to end
    sizes_bytes: Column  # of each coded chunk: 0 if it is unchanged
    hashes: memoryview  # of the chunks whose size is not 0; or of none, as in a keyframe
    sealed: envelope.Opened
    slices: range  # the indexes of the pieces that hold the span: usually this one's alone

    @cached_property
    def edges_bytes(self) -> Column:
        """Where each coded chunk begins in the payload, and where the last one ends."""
        return np.concatenate(([0], self.sizes_bytes.cumsum()))

    @property
    def coded(self) -> list[memoryview]:
        return [self.payload[start:end] for start, end in pairwise(self.edges_bytes.tolist())]

    def chunk(self, index: int) -> memoryview:
        position = index - self.span.start
        return self.payload[self.edges_bytes[position] : self.edges_bytes[position + 1]]


def encode_piece(
    name: PieceName,
    first_chunk: int,
    coded: Sequence[bytes | memoryview],
    sign: envelope.Sign = envelope.unsigned,
    slices: Sequence[int] = (),
    *,
    sizes_bytes: ArrayLike | None = None,
    hashes: bytes | memoryview | NDArray[np.uint8] = b"",
) -> bytes:
    """`coded` has each chunk's coding. With `sizes_bytes`, it may be cut anywhere.

    A delta's piece is given the hashes of all its chunks, and keeps those of the changed ones. Of
    slices the last one does, since it has a byte of every coding.
    """
    sizes = np.asarray(list(map(len, coded)) if sizes_bytes is None else sizes_bytes, np.int64)
    attempt = msgspec.structs.astuple(name.attempt)
    magic = _SLICE_MAGIC if len(slices) > 1 else MAGIC
    header = _HEADER.pack(magic, *attempt, name.index, name.compacted, first_chunk, len(sizes))
    if magic == _SLICE_MAGIC:
        header += _SLICES.pack(slices[0], len(slices))
    table, changed = packing.pack_numbers(sizes), b""
    if len(hashes) and name.index == max(slices, default=name.index):
        changed = np.frombuffer(bytes(hashes), f"V{HASH_BYTES}")[sizes > 0].tobytes()
    header += _TABLES.pack(len(table), len(changed) // HASH_BYTES)
    return envelope.seal([header, table, changed, *coded], sign)


def decode_piece(data: bytes | memoryview) -> Piece:
    """Checks the checksum and the framing. The chunks stay coded, as a view of `data`."""
    return _piece_in(envelope.unseal(data, "a piece"))


def decode_pieces(pack: Sequence[memoryview]) -> list[Piece]:
    """Decodes each like `decode_piece`. Small pieces are hashed in one call, and their tables
    are decompressed in another, since a thread must wait for the GIL after each call."""
    bodies = [data[: -envelope.TRAILER_BYTES] for data in pack]
    if len(pack) < 2 or max(map(len, bodies)) > CHUNK_BYTES:
        return [*map(decode_piece, pack)]
    sealed = [
        envelope.unseal(data, "a piece", body_hash.tobytes())
        for data, body_hash in zip(pack, hash_rows(Places.whole(bodies)), strict=True)
    ]
    tables = packing.decompress_tables([*map(_table_in, bodies)], MAX_SPAN_CHUNKS)
    return [*map(_piece_in, sealed, tables)]


def _table_in(body: memoryview) -> memoryview:
    """Returns a piece's compressed table of sizes, or nothing if it has none."""
    start = _HEADER.size + _SLICES.size * (body[:4] == _SLICE_MAGIC) + _TABLES.size
    if len(body) < start or body[:4] not in (MAGIC, _SLICE_MAGIC):
        return body[:0]
    return body[start : start + _TABLES.unpack_from(body, start - _TABLES.size)[0]]


def _piece_in(sealed: envelope.Opened, table: bytes = b"") -> Piece:
    name, span, slices, sizes, hashes_at, payload_at = _read_framing(sealed.body, table)
    hashes, payload = sealed.body[hashes_at:payload_at], sealed.body[payload_at:]
    if payload_at > len(sealed.body):
        raise Corrupt("a piece has a malformed header")
    if sizes.sum() != len(payload):
        raise Corrupt("a piece's chunks do not add up to its size")
    return Piece(name, span, payload, sizes, hashes, sealed, slices)


def claimed_size(start: bytes | memoryview) -> int:
    """Returns the length in bytes that a piece's first MAX_FRAMING_BYTES give it. Nothing vouches
    for that length until the piece has passed its checksum."""
    framing = _read_framing(memoryview(start))
    return framing.payload_at + int(framing.sizes_bytes.sum()) + envelope.TRAILER_BYTES


def starts_of(name: PieceName, data: bytes | bytearray, from_bytes: int) -> Iterator[int]:
    """Yields each offset in `data` at which a piece of this name seems to begin."""
    naming = struct.pack("<QQQI", *msgspec.structs.astuple(name.attempt), name.index)
    while (at := data.find(naming, from_bytes + len(MAGIC))) >= 0:
        yield at - len(MAGIC)
        from_bytes = at


class _Framing(NamedTuple):
    name: PieceName
    span: range
    slices: range
    sizes_bytes: Column
    hashes_at: int  # These two are offsets in the piece.
    payload_at: int


def _read_framing(start: memoryview, table: bytes = b"") -> _Framing:
    """`table` is the piece's table of sizes, if that has been decompressed already."""
    rest = start

    def take(size_bytes: int) -> memoryview:
        nonlocal rest
        if size_bytes > len(rest):
            raise Corrupt("a piece has a malformed header")
        taken, rest = rest[:size_bytes], rest[size_bytes:]
        return taken

    if len(rest) < _HEADER.size or rest[:4] not in _MAGICS:
        raise Corrupt("not a piece, or one in a newer format: upgrade weightrelay")
    magic, *attempt, index, compacted, first, count = _HEADER.unpack(take(_HEADER.size))
    if compacted > 1 or count > MAX_SPAN_CHUNKS:
        raise Corrupt("a piece has a malformed header")
    slices = range(index, index + 1)
    if magic in (_SLICE_MAGIC, _PLAIN_SLICE_MAGIC):
        first_slice, slice_count = _SLICES.unpack(take(_SLICES.size))
        slices = range(first_slice, first_slice + slice_count)
        if compacted or index not in slices or not 1 < slice_count <= PIECES_PER_RANGE:
            raise Corrupt("a slice has a malformed header")
    if magic in (_PLAIN_MAGIC, _PLAIN_SLICE_MAGIC):
        sizes, hash_count = np.frombuffer(take(4 * count), "<u4").astype(np.int64), 0
    else:
        table_bytes, hash_count = _TABLES.unpack(take(_TABLES.size))
        sizes = packing.unpack_numbers(take(table_bytes), count, "a piece's table", table)
    if len(sizes) != count or hash_count not in (0, np.count_nonzero(sizes)):
        raise Corrupt("a piece's tables do not match its chunks")
    name, span = PieceName(Attempt(*attempt), index, bool(compacted)), range(first, first + count)
    hashes_at = len(start) - len(rest)
    return _Framing(name, span, slices, sizes, hashes_at, hashes_at + HASH_BYTES * hash_count)


def places_in(pieces: Sequence[Piece], wanted: range | Column) -> Places:
    """Where each chunk's coding is among these pieces, which are in order. Chunk -1 has none."""
    if isinstance(wanted, range) and len(pieces) == 1:
        [only] = pieces
        if wanted.start in only.span and wanted.stop <= only.span.stop:
            own = slice(wanted.start - only.span.start, wanted.stop - only.span.start)
            return Places([only.payload], only.edges_bytes[own], only.sizes_bytes[own])
    chunks = as_column(wanted)

    def locate(piece: Piece) -> tuple[Column, Column]:
        rows = chunks - piece.span.start
        return piece.edges_bytes.take(rows, mode="clip"), piece.sizes_bytes.take(rows, mode="clip")

    (starts, sizes), numbers = locate(pieces[0]), np.minimum(chunks, 0)
    for piece in pieces[1:]:
        is_later = chunks >= piece.span.start
        starts, sizes = np.where(is_later, locate(piece), (starts, sizes))
        numbers += is_later
    return Places([piece.payload for piece in pieces], starts, sizes, numbers)


def fresh_places(sizes_bytes: Column) -> tuple[memoryview, Places]:
    """New memory for chunks of these sizes, and where each lies in it."""
    bits = np.empty(sizes_bytes.sum(), np.uint8).data
    return bits, Places.end_to_end(bits, sizes_bytes)


def piece_named_by(start: bytes) -> PieceName | None:
    """What the first bytes of a file say that it is, if it is a piece."""
    if len(start) < _HEADER.size or start[:4] not in _MAGICS:
        return None
    _, version, fence, nonce, index, compacted, _, _ = _HEADER.unpack_from(start)
    return PieceName(Attempt(version, fence, nonce), index, bool(compacted))


def slice_payload(
    payload: bytes | memoryview, sizes_bytes: ArrayLike, count: int
) -> list[tuple[list[memoryview], Column]]:
    """For each of `count` slices, what `encode_piece` takes as `coded` and `sizes_bytes`."""
    sizes, whole = np.asarray(sizes_bytes, np.int64), memoryview(payload)
    if count == 1:
        return [([whole], sizes)]
    cuts = [sizes.cumsum() - sizes + sizes * part // count for part in range(count + 1)]
    return [
        ([whole[starts[row] : ends[row]] for row in np.flatnonzero(sizes)], ends - starts)
        for starts, ends in pairwise(cuts)
    ]


def join_slices(pieces: Sequence[Piece]) -> Piece:
    """The first piece, with the whole coding of each chunk. A piece that is whole is not copied."""
    first, indexes = pieces[0], [piece.name.index for piece in pieces]
    if any(piece.span != first.span or list(piece.slices) != indexes for piece in pieces):
        raise Corrupt(f"the slices of {first.name} do not fit together")
    if len(pieces) == 1:
        return first
    sizes = np.sum([piece.sizes_bytes for piece in pieces], axis=0)
    changed = (first.span.start + np.flatnonzero(sizes)).tolist()
    payload = b"".join(piece.chunk(index) for index in changed for piece in pieces)
    return replace(first, payload=memoryview(payload), sizes_bytes=sizes, hashes=pieces[-1].hashes)
