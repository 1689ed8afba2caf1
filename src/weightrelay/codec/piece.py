"""A piece: a run of coded chunks, with its own name and checksum. See docs/format.md."""

import math
import re
import struct
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import accumulate, pairwise, starmap

import msgspec

from weightrelay.codec import envelope
from weightrelay.codec.pool import Pool, encode_pool
from weightrelay.errors import Corrupt
from weightrelay.weights.layout import CHUNK_BYTES, Layout

_MAGICS = MAGIC, _SLICE_MAGIC, _POOLED_MAGIC = b"WRP1", b"WRS1", b"WRP2"
# magic, attempt (version, fence, nonce), index, compacted, first chunk, chunk count
_HEADER = struct.Struct("<4sQQQIBII")
# A slice's header goes on: the index of the first slice, and how many there are.
_SLICES = struct.Struct("<II")

# A span is a run of chunks that a thread codes at one go. A keyframe's piece holds one, so that it
# is cheap to keep in memory. A delta is planned in ranges of several spans, since each piece costs
# every node a request. A range is usually one piece, but see `cut_range`.
MAX_SPAN_BYTES = 16 << 20
MAX_SPAN_CHUNKS = 4096
MAX_RANGE_BYTES = 8 * MAX_SPAN_BYTES  # of the weights
PIECES_PER_RANGE = 16
MAX_PIECES = 1 << 19  # Every index is below this, which is enough for 3 TB of weights.
# The largest piece is a span that doesn't shrink at all, with its framing. A delta's is at most a
# sixteenth of a range and one chunk more.
MAX_PIECE_BYTES = MAX_SPAN_BYTES + CHUNK_BYTES
# A usual step codes to between 1.1 and 2% of the weights. A range that codes to more is cut.
_CUT_SHARE = 0.025
# Each hop stores a whole piece before it forwards it, so even a small model needs many. But a
# delta's piece must stay large beside the request that fetches it.
_LEAST_SPANS, _LEAST_SPAN_BYTES = 128, CHUNK_BYTES // 2
_LEAST_RANGES, _LEAST_RANGE_BYTES = 64, 4 * CHUNK_BYTES
# A pool takes longer to open, and earlier releases can't. So it must save this much of its piece.
_POOL_SAVES_SHARE, _POOL_SAVES_BYTES = 0.03, 512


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


@dataclass(frozen=True, slots=True)
class Piece:
    """A chunk's coding may be too large for one piece. Consecutive pieces, called slices, then have
    the same span, and each holds a part of the coding. They are decoded after `join_slices`."""

    name: PieceName
    span: range  # of chunk indexes: in a delta, not necessarily whole spans
    coded: Sequence[memoryview]
    sealed: envelope.Opened
    slices: range  # the indexes of the pieces that hold the span: usually this one's alone
    pool: Pool | None = None  # in place of `coded`, until it is `opened`

    def chunk(self, index: int) -> memoryview:
        return self.coded[index - self.span.start]

    def opened(self) -> "Piece":
        """One that has its chunks, for as long as the caller keeps it. It may raise Corrupt."""
        return replace(self, coded=self.pool.open(), pool=None) if self.pool else self


def encode_piece(
    name: PieceName,
    first_chunk: int,
    coded: Sequence[bytes | memoryview],
    sign: envelope.Sign = envelope.unsigned,
    slices: Sequence[int] = (),
    steps: Sequence[bytes] = (),
) -> bytes:
    """Given each chunk's plain `steps`, it pools them if that makes the piece clearly smaller."""
    attempt = msgspec.structs.astuple(name.attempt)
    magic = _SLICE_MAGIC if len(slices) > 1 else MAGIC
    body = [struct.pack(f"<{len(coded)}I", *map(len, coded)), *coded]
    if magic == MAGIC and steps and (pool := _pool_if_smaller(coded, steps)):
        magic, body = _POOLED_MAGIC, [pool]
    header = _HEADER.pack(magic, *attempt, name.index, name.compacted, first_chunk, len(coded))
    if magic == _SLICE_MAGIC:
        header += _SLICES.pack(slices[0], len(slices))
    return envelope.seal([header, *body], sign)


def _pool_if_smaller(coded: Sequence[bytes | memoryview], steps: Sequence[bytes]) -> bytes | None:
    size_bytes = sum(4 + len(it) for it in coded)
    limit_bytes = size_bytes - max(_POOL_SAVES_SHARE * size_bytes, _POOL_SAVES_BYTES)
    if sum(len(it) for it, plain in zip(coded, steps, strict=True) if not plain) > limit_bytes:
        return None  # as in a usual delta
    pool = encode_pool(coded, steps)
    return pool if len(pool) <= limit_bytes else None


def decode_piece(data: bytes | memoryview) -> Piece:
    """Checks the checksum and the framing. The chunks stay coded, as views of `data`."""
    sealed = envelope.unseal(data, "a piece")
    body = sealed.body
    if len(body) < _HEADER.size or body[:4] not in _MAGICS:
        raise Corrupt("not a piece, or one in a newer format: upgrade weightrelay")
    magic, version, fence, nonce, index, compacted, first, count = _HEADER.unpack_from(body)
    table_start = _HEADER.size + (_SLICES.size if magic == _SLICE_MAGIC else 0)
    table_end = table_start + (0 if magic == _POOLED_MAGIC else 4 * count)
    if compacted > 1 or count > MAX_SPAN_CHUNKS or table_end > len(body):
        raise Corrupt("a piece has a malformed header")
    name = PieceName(Attempt(version, fence, nonce), index, bool(compacted))
    span, slices = range(first, first + count), range(index, index + 1)
    if magic == _POOLED_MAGIC:
        if compacted:  # Nothing vouches for a compacted piece before it is decoded.
            raise Corrupt("a pooled piece has a malformed header")
        return Piece(name, span, (), sealed, slices, Pool(body[table_start:], count))
    if magic == _SLICE_MAGIC:
        first_slice, slice_count = _SLICES.unpack_from(body, _HEADER.size)
        slices = range(first_slice, first_slice + slice_count)
        if compacted or index not in slices or not 1 < slice_count <= PIECES_PER_RANGE:
            raise Corrupt("a slice has a malformed header")
    sizes = struct.unpack_from(f"<{count}I", body, table_start)
    edges = list(accumulate(sizes, initial=table_end))
    if edges[-1] != len(body):
        raise Corrupt("a piece's chunks do not add up to its size")
    coded = [body[start:end] for start, end in pairwise(edges)]
    return Piece(name, span, coded, sealed, slices)


def piece_named_by(start: bytes) -> PieceName | None:
    """What the first bytes of a file say that it is, if it is a piece."""
    if len(start) < _HEADER.size or start[:4] not in _MAGICS:
        return None
    _, version, fence, nonce, index, compacted, _, _ = _HEADER.unpack_from(start)
    return PieceName(Attempt(version, fence, nonce), index, bool(compacted))


def cut_slices(coded: Sequence[bytes], count: int) -> list[list[memoryview]]:
    """For each of `count` slices, its part of each chunk's coding."""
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
    limit_bytes = min(max(layout.size_bytes // _LEAST_SPANS, _LEAST_SPAN_BYTES), MAX_SPAN_BYTES)
    chunks = (range(index, index + 1) for index in range(layout.chunk_count)[within])
    return _join(layout, chunks, limit_bytes)


@lru_cache(maxsize=4)
def all_spans(layout: Layout) -> list[range]:
    return plan_spans(layout)


def plan_delta_pieces(layout: Layout) -> list[range]:
    """The chunks of each range, which are whole spans. `cut_range` makes a range's pieces."""
    return _join(layout, all_spans(layout), _range_bytes(layout))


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

    limit_bytes = int(_CUT_SHARE * _range_bytes(layout))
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
    for position, size_bytes in enumerate(sizes_bytes):
        if size_bytes and filled_bytes and filled_bytes + size_bytes > limit_bytes:
            start, filled_bytes = position, 0
        if size_bytes and not filled_bytes:
            runs[start] = math.ceil(size_bytes / limit_bytes)
        filled_bytes += size_bytes
    return runs


def _range_bytes(layout: Layout) -> int:
    return min(max(layout.size_bytes // _LEAST_RANGES, _LEAST_RANGE_BYTES), MAX_RANGE_BYTES)


def _join(layout: Layout, runs: Iterable[range], limit_bytes: int) -> list[range]:
    """Joins each run to the one before it, as long as the two stay within the limits."""
    joined: list[range] = []
    for run in runs:
        both = range(joined[-1].start if joined else run.start, run.stop)
        if joined and len(both) <= MAX_SPAN_CHUNKS and layout.span_bytes(both) <= limit_bytes:
            joined[-1] = both
        else:
            joined.append(run)
    return joined
