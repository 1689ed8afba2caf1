"""A piece: a run of coded chunks, with its own name and checksum. See docs/format.md."""

import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import accumulate, pairwise

import msgspec

from weightrelay.codec import envelope
from weightrelay.errors import Corrupt
from weightrelay.weights.layout import CHUNK_BYTES, Layout

MAGIC = b"WRP1"
# magic, attempt (version, fence, nonce), index, folded, first chunk, chunk count
_HEADER = struct.Struct("<4sQQQIBII")

# A span is a run of chunks that a thread codes at one go. A keyframe's piece holds one, so that it
# is cheap to keep in memory. A delta's holds several, since each piece costs every node a request.
MAX_SPAN_BYTES = 16 << 20
MAX_SPAN_CHUNKS = 4096
MAX_PIECE_SPANS = 8
MAX_PIECE_BYTES = MAX_PIECE_SPANS * MAX_SPAN_BYTES + CHUNK_BYTES
_LEAST_DELTA_PIECES = 64  # With fewer, the stages would overlap less.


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
    # A folded piece holds the same chunks as the trainer's piece, coded without a base.
    folded: bool = False

    def __str__(self) -> str:
        return f"{self.attempt}/{self.leaf}"

    @property
    def leaf(self) -> str:
        return f"{'k' if self.folded else 'p'}{self.index}"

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


@dataclass(frozen=True, slots=True)
class Piece:
    name: PieceName
    span: range  # of chunk indexes
    coded: Sequence[memoryview]
    sealed: envelope.Opened

    def chunk(self, index: int) -> memoryview:
        return self.coded[index - self.span.start]


def encode_piece(
    name: PieceName,
    first_chunk: int,
    coded: Sequence[bytes | memoryview],
    sign: envelope.Sign = envelope.unsigned,
) -> bytes:
    attempt = msgspec.structs.astuple(name.attempt)
    header = _HEADER.pack(MAGIC, *attempt, name.index, name.folded, first_chunk, len(coded))
    sizes = struct.pack(f"<{len(coded)}I", *map(len, coded))
    return envelope.seal([header, sizes, *coded], sign)


def decode_piece(data: bytes | memoryview) -> Piece:
    """Checks the checksum and the framing. The chunks stay coded, as views of `data`."""
    sealed = envelope.unseal(data, "a piece")
    body = sealed.body
    if len(body) < _HEADER.size or body[:4] != MAGIC:
        raise Corrupt("not a piece, or one in a newer format: upgrade weightrelay")
    _, version, fence, nonce, index, folded, first, count = _HEADER.unpack_from(body)
    table_end = _HEADER.size + 4 * count
    if folded > 1 or count > MAX_PIECE_SPANS * MAX_SPAN_CHUNKS or table_end > len(body):
        raise Corrupt("a piece has a malformed header")
    sizes = struct.unpack_from(f"<{count}I", body, _HEADER.size)
    edges = list(accumulate(sizes, initial=table_end))
    if edges[-1] != len(body):
        raise Corrupt("a piece's chunks do not add up to its size")
    name = PieceName(Attempt(version, fence, nonce), index, bool(folded))
    coded = [body[start:end] for start, end in pairwise(edges)]
    return Piece(name, range(first, first + count), coded, sealed)


def plan_spans(layout: Layout, within: slice = slice(None)) -> list[range]:
    """A small model gets smaller spans, so that stages still overlap."""
    limit_bytes = min(MAX_SPAN_BYTES, max(2 * CHUNK_BYTES, layout.size_bytes // 32))
    start, stop, _ = within.indices(layout.chunk_count)
    edges, size_bytes = [start], 0
    for chunk in layout.chunks[within]:
        size_bytes += chunk.size_bytes
        if size_bytes > limit_bytes or chunk.index - edges[-1] == MAX_SPAN_CHUNKS:
            edges.append(chunk.index)
            size_bytes = chunk.size_bytes
    return [range(a, b) for a, b in pairwise([*edges, stop]) if a < b]


@lru_cache(maxsize=4)
def all_spans(layout: Layout) -> list[range]:
    return plan_spans(layout)


def plan_delta_pieces(layout: Layout, within: slice = slice(None)) -> list[range]:
    spans = plan_spans(layout, within)
    count = layout.size_bytes // (_LEAST_DELTA_PIECES * MAX_SPAN_BYTES)
    count = min(max(count, 1), MAX_PIECE_SPANS)
    groups = (spans[start : start + count] for start in range(0, len(spans), count))
    return [range(group[0].start, group[-1].stop) for group in groups]
