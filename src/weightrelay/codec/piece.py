"""A piece: a run of coded chunks, with its own name and checksum. See docs/format.md."""

import math
import re
import struct
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, compress, pairwise, starmap

import msgspec
import numpy as np

from weightrelay.codec import envelope
from weightrelay.errors import Corrupt
from weightrelay.weights.layout import CHUNK_BYTES, Layout

MAGIC, _SLICE_MAGIC = b"WRP1", b"WRS1"
# These begin their table of sizes with a bitmap, and leave the unchanged chunks out of it.
_SPARSE_MAGIC, _SPARSE_SLICE_MAGIC = b"WRP2", b"WRS2"
_MAGICS = (MAGIC, _SLICE_MAGIC, _SPARSE_MAGIC, _SPARSE_SLICE_MAGIC)
_NOTHING = memoryview(b"")
# magic, attempt (version, fence, nonce), index, compacted, first chunk, chunk count
_HEADER = struct.Struct("<4sQQQIBII")
# A slice's header goes on: the index of the first slice, and how many there are.
_SLICES = struct.Struct("<II")

# A span is a run of chunks that a thread codes at one go. A keyframe's piece holds one, so that it
# is cheap to keep in memory. A range (`protocol/placement.py`) is several spans. Each piece costs
# every node a request, so in a delta a range is usually one piece, but see `cut_range`.
MAX_SPAN_BYTES = 16 << 20
MAX_SPAN_CHUNKS = 4096
MAX_RANGE_BYTES = 8 * MAX_SPAN_BYTES  # of the weights
PIECES_PER_RANGE = 16
MAX_PIECES = 1 << 19  # Every index is below this, which is enough for 3 TB of weights.
MAX_RANGES = MAX_PIECES // PIECES_PER_RANGE
# The largest piece is a span that doesn't shrink at all, with its framing. A delta's is at most a
# sixteenth of a range and one chunk more.
MAX_PIECE_BYTES = MAX_SPAN_BYTES + CHUNK_BYTES
# A usual step codes to between 1.1 and 2% of the weights. A range that codes to more is cut.
_CUT_SHARE = 0.025
# Each hop stores a whole piece before it forwards it, so even a small model needs many. But a
# delta's piece must stay large beside the request that fetches it.
_LEAST_SPANS, _LEAST_SPAN_BYTES = 128, CHUNK_BYTES // 2
_LEAST_RANGES, _LEAST_RANGE_BYTES = 64, 4 * CHUNK_BYTES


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


@dataclass(frozen=True, slots=True)
class PieceName:
    attempt: Attempt
    index: int
    # A compacted piece holds the same chunks as the trainer's piece, coded without a base.
    compacted: bool = False

    def __str__(self) -> str:
        return f"{self.attempt}/{self.leaf}"

    @property
    def leaf(self) -> str:
        return f"{'k' if self.compacted else 'p'}{self.index}"

    def turn(self, groups: int = 1) -> int:
        """For dealing one group's pieces out among its stores, modulo their number. The index won't
        do, since in a usual delta those are all a multiple of `groups * PIECES_PER_RANGE` apart."""
        number, within = divmod(self.index, PIECES_PER_RANGE)
        return number // groups + within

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


@dataclass(frozen=True, slots=True)
class Piece:
    """A chunk's coding may be too large for one piece. Consecutive pieces, called slices, then have
    the same span, and each holds a part of the coding. They are decoded after `join_slices`."""

    name: PieceName
    span: range  # of chunk indexes: in a delta, not necessarily whole spans
    coded: Sequence[memoryview]
    sealed: envelope.Opened
    slices: range  # the indexes of the pieces that hold the span: usually this one's alone

    def chunk(self, index: int) -> memoryview:
        return self.coded[index - self.span.start]


def encode_piece(
    name: PieceName,
    first_chunk: int,
    coded: Sequence[bytes | memoryview],
    sign: envelope.Sign = envelope.unsigned,
    slices: Sequence[int] = (),
) -> bytes:
    attempt = msgspec.structs.astuple(name.attempt)
    sizes = np.fromiter(map(len, coded), "<u4")
    sparse = np.packbits(sizes > 0, bitorder="little").tobytes() + sizes[sizes > 0].tobytes()
    if len(sparse) < sizes.nbytes:
        table, magic = sparse, _SPARSE_SLICE_MAGIC if len(slices) > 1 else _SPARSE_MAGIC
    else:
        table, magic = sizes.tobytes(), _SLICE_MAGIC if len(slices) > 1 else MAGIC
    header = _HEADER.pack(magic, *attempt, name.index, name.compacted, first_chunk, len(coded))
    if len(slices) > 1:
        header += _SLICES.pack(slices[0], len(slices))
    return envelope.seal([header, table, *filter(None, coded)], sign)


def decode_piece(data: bytes | memoryview) -> Piece:
    """Checks the checksum and the framing. The chunks stay coded, as views of `data`."""
    sealed = envelope.unseal(data, "a piece")
    body = sealed.body
    if len(body) < _HEADER.size or body[:4] not in _MAGICS:
        raise Corrupt("not a piece, or one in a newer format: upgrade weightrelay")
    magic, version, fence, nonce, index, compacted, first, count = _HEADER.unpack_from(body)
    is_slice = magic in (_SLICE_MAGIC, _SPARSE_SLICE_MAGIC)
    table_start = _HEADER.size + (_SLICES.size if is_slice else 0)
    if compacted > 1 or count > MAX_SPAN_CHUNKS or table_start > len(body):
        raise Corrupt("a piece has a malformed header")
    slices = range(index, index + 1)
    if is_slice:
        first_slice, slice_count = _SLICES.unpack_from(body, _HEADER.size)
        slices = range(first_slice, first_slice + slice_count)
        if compacted or index not in slices or not 1 < slice_count <= PIECES_PER_RANGE:
            raise Corrupt("a slice has a malformed header")
    coded = _split(body[table_start:], count, magic in (_SPARSE_MAGIC, _SPARSE_SLICE_MAGIC))
    name = PieceName(Attempt(version, fence, nonce), index, bool(compacted))
    return Piece(name, range(first, first + count), coded, sealed, slices)


def _split(rest: memoryview, count: int, is_sparse: bool) -> list[memoryview]:
    """Each chunk's coding, given a piece's body from its table of sizes on."""
    listed: Sequence[int] = range(count)
    bitmap_bytes = math.ceil(count / 8) if is_sparse else 0
    if is_sparse:
        bits = np.unpackbits(np.frombuffer(rest[:bitmap_bytes], np.uint8), bitorder="little")
        listed = np.flatnonzero(bits).tolist()
    table_end = bitmap_bytes + 4 * len(listed)
    if table_end > len(rest) or (listed and listed[-1] >= count):
        raise Corrupt("a piece has a malformed header")
    sizes = struct.unpack_from(f"<{len(listed)}I", rest, bitmap_bytes)
    if is_sparse and (0 in sizes or table_end >= 4 * count):
        raise Corrupt("a piece's table of sizes is longer than it need be")
    edges = list(accumulate(sizes, initial=table_end))
    if edges[-1] != len(rest):
        raise Corrupt("a piece's chunks do not add up to its size")
    coded = [_NOTHING] * count
    for position, (start, end) in zip(listed, pairwise(edges), strict=True):
        coded[position] = rest[start:end]
    return coded


def cut_slices(coded: Sequence[bytes], count: int) -> list[list[bytes | memoryview]]:
    """For each of `count` slices, its part of each chunk's coding."""
    if count == 1:  # A view of every chunk would keep the garbage collector busy.
        return [list(coded)]
    return [
        [memoryview(it)[len(it) * part // count : len(it) * (part + 1) // count] for it in coded]
        for part in range(count)
    ]


def join_slices(pieces: Sequence[Piece]) -> Piece:
    """The first piece, with the whole coding of each chunk. A piece that is whole is not copied."""
    first, indexes = pieces[0], [piece.name.index for piece in pieces]
    if any(piece.span != first.span or list(piece.slices) != indexes for piece in pieces):
        raise Corrupt(f"the slices of {first.name} do not fit together")
    if len(pieces) == 1:
        return first
    by_chunk = zip(*(piece.coded for piece in pieces), strict=True)
    return replace(first, coded=[memoryview(b"".join(parts)) for parts in by_chunk])


def plan_spans(layout: Layout, within: slice = slice(None)) -> list[range]:
    """Cuts the chunks `within` into spans, whose size follows the whole layout's."""
    return cut_chunks(layout, range(layout.chunk_count)[within], span_limit_bytes(layout))


def span_limit_bytes(layout: Layout) -> int:
    return min(max(layout.size_bytes // _LEAST_SPANS, _LEAST_SPAN_BYTES), MAX_SPAN_BYTES)


def range_bytes(layout: Layout) -> int:
    """The most that one range holds. That is never more than PIECES_PER_RANGE spans."""
    return min(max(layout.size_bytes // _LEAST_RANGES, _LEAST_RANGE_BYTES), MAX_RANGE_BYTES)


def cut_chunks(layout: Layout, chunks: range, limit_bytes: int) -> list[range]:
    """Fills each run to the limit, but with at least one chunk."""
    runs, start, edges_bytes = [], chunks.start, layout.chunk_edges_bytes
    while start < chunks.stop:
        stop = bisect_right(edges_bytes, edges_bytes[start] + limit_bytes) - 1
        runs.append(range(start, min(max(stop, start + 1), start + MAX_SPAN_CHUNKS, chunks.stop)))
        start = runs[-1].stop
    return runs


def cut_range(
    layout: Layout, number: int, first_chunk: int, sizes_bytes: Sequence[int]
) -> dict[range, range]:
    """Cuts a delta's range, given each chunk's coded size. Maps the indexes of one piece, or of
    several slices, to the chunks that they hold.

    Changes may sit in a few tensors, and every hop would then wait for one piece that is most of
    the delta. So a range is cut into the fewest pieces that are each of a usual size, but no more
    than PIECES_PER_RANGE, and the largest is made as small as it can be.
    Each range has indexes of its own, so the ranks that pack them need not agree on anything.
    """

    def count_at(limit_bytes: int) -> int:
        return sum(_runs(sizes_bytes, limit_bytes).values())

    limit_bytes = int(_CUT_SHARE * range_bytes(layout))
    if (count := min(count_at(limit_bytes), PIECES_PER_RANGE)) > 1:
        limits = range(sum(sizes_bytes) + 1)
        limit_bytes = bisect_left(limits, True, lo=1, key=lambda limit: count_at(limit) <= count)
    runs = _runs(sizes_bytes, limit_bytes)
    indexes = pairwise(accumulate(runs.values(), initial=number * PIECES_PER_RANGE))
    chunks = pairwise(first_chunk + start for start in [*runs, len(sizes_bytes)])
    return dict(zip(starmap(range, indexes), starmap(range, chunks), strict=True))


def _runs(sizes_bytes: Sequence[int], limit_bytes: int) -> dict[int, int]:
    """Fills each piece to the limit. Gives where each run of chunks starts, and how many pieces it
    takes: one, unless a single chunk is over the limit. Unchanged chunks never need their own."""
    start, filled_bytes, runs = 0, 0, {0: 1}
    for position, size_bytes in compress(enumerate(sizes_bytes), sizes_bytes):
        if filled_bytes and filled_bytes + size_bytes > limit_bytes:
            start, filled_bytes = position, 0
        if not filled_bytes:
            runs[start] = math.ceil(size_bytes / limit_bytes)
        filled_bytes += size_bytes
    return runs
