"""A piece: a run of coded chunks, with its own name and checksum. See docs/format.md."""

import re
import struct
from collections.abc import Iterable, Sequence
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
# Each hop stores a whole piece before it forwards it, so even a small model needs many. But a
# delta's piece must stay large beside the request that fetches it.
_LEAST_SPANS, _LEAST_SPAN_BYTES = 128, CHUNK_BYTES // 2
_LEAST_DELTA_PIECES, _LEAST_DELTA_PIECE_BYTES = 64, 4 * CHUNK_BYTES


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


def is_folded(item: Item) -> bool:
    return isinstance(item, PieceName) and item.folded


@dataclass(frozen=True, slots=True)
class Piece:
    name: PieceName
    span: range  # of chunk indexes: in a delta, several spans' worth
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
    if folded > 1 or count > MAX_SPAN_CHUNKS or table_end > len(body):
        raise Corrupt("a piece has a malformed header")
    sizes = struct.unpack_from(f"<{count}I", body, _HEADER.size)
    edges = list(accumulate(sizes, initial=table_end))
    if edges[-1] != len(body):
        raise Corrupt("a piece's chunks do not add up to its size")
    name = PieceName(Attempt(version, fence, nonce), index, bool(folded))
    coded = [body[start:end] for start, end in pairwise(edges)]
    return Piece(name, range(first, first + count), coded, sealed)


def plan_spans(layout: Layout, within: slice = slice(None)) -> list[range]:
    """Cuts the chunks `within` into spans, whose size follows the whole layout's."""
    limit_bytes = min(max(layout.size_bytes // _LEAST_SPANS, _LEAST_SPAN_BYTES), MAX_SPAN_BYTES)
    chunks = (range(index, index + 1) for index in range(layout.chunk_count)[within])
    return _join(layout, chunks, limit_bytes)


@lru_cache(maxsize=4)
def all_spans(layout: Layout) -> list[range]:
    return plan_spans(layout)


def plan_delta_pieces(layout: Layout) -> list[range]:
    """Each piece's chunks, which are whole spans."""
    limit_bytes = max(layout.size_bytes // _LEAST_DELTA_PIECES, _LEAST_DELTA_PIECE_BYTES)
    limit_bytes = min(limit_bytes, MAX_PIECE_SPANS * MAX_SPAN_BYTES)
    return _join(layout, all_spans(layout), limit_bytes)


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
