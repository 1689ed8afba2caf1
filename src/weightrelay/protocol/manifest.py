"""A manifest says what a version is and which pieces make it. See docs/format.md.

Each manifest names its base's manifest by checksum, so the one that the log names vouches for the
whole chain behind it.
"""

import contextlib
from bisect import bisect_right
from collections.abc import Iterable
from functools import cached_property, lru_cache
from itertools import accumulate, pairwise, starmap
from typing import Annotated

import msgspec

from weightrelay.codec import envelope, packing
from weightrelay.codec.piece import (
    MAX_PIECE_BYTES,
    MAX_PIECES,
    MAX_RANGE_BYTES,
    MAX_SPAN_CHUNKS,
    PIECES_PER_RANGE,
    Attempt,
    all_spans,
)
from weightrelay.errors import Corrupt
from weightrelay.weights.hashing import HASH_BYTES, hash_weights
from weightrelay.weights.layout import ChunkKey, Layout

MAGIC, _OLDER_MAGIC = b"WRM2", b"WRM1"
MAX_MANIFEST_BYTES = 128 << 20  # for 3 TB of weights
MAX_LAYOUT_BYTES = 32 << 20
_LONGEST_ATTEMPT_BYTES = 28

# JSON, in which etcd keeps the log, can spell numbers that no message could carry.
Natural = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """How the log, and the next manifest, name a version."""

    attempt: Attempt
    hash: str
    checksum: bytes  # of the manifest
    # The pieces of every version up to this one. Subtract two to price the chain between them.
    total_bytes: Natural

    @property
    def version(self) -> int:
        return self.attempt.version


class PieceInfo(msgspec.Struct, frozen=True, array_like=True):
    index: int  # A delta's indexes have gaps.
    chunk_count: int  # 0 in a slice that continues the piece before it
    size_bytes: int
    checksum: bytes

    @classmethod
    def of(cls, index: int, chunks: range, sealed: bytes) -> "PieceInfo":
        return cls(index, len(chunks), len(sealed), envelope.checksum_of(sealed))


class _Body(msgspec.Struct, frozen=True, array_like=True):
    attempt: Attempt
    base: Entry | None
    labels: dict[str, str]
    layout: bytes  # compressed
    chunk_hashes: bytes
    pieces: list[PieceInfo]


class Manifest:
    def __init__(self, encoded: bytes, verify: envelope.Verify | None = None) -> None:
        """Raises Corrupt unless `encoded` is a manifest that agrees with itself."""
        self.encoded = encoded
        self.sealed = envelope.unseal(encoded, "a manifest")
        if verify:  # First, since parsing costs many times a manifest's size.
            verify(self.sealed.body_hash, self.sealed.signature)
        if self.sealed.body[:4] == _OLDER_MAGIC:
            raise Corrupt("a manifest is in the older format WRM1, which is no longer read")
        if self.sealed.body[:4] != MAGIC:
            raise Corrupt("not a manifest, or one in a newer format: upgrade weightrelay")
        try:
            body = msgspec.msgpack.decode(self.sealed.body[4:], type=_Body)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise Corrupt(f"malformed manifest: {error}") from None
        self.attempt = body.attempt
        self.version = body.attempt.version
        self.base = body.base
        self.labels = body.labels
        self.layout: Layout = _decompress_layout(body.layout)
        self.chunk_hashes = body.chunk_hashes
        self._runs = _runs_of(body.pieces)
        counts = (piece.chunk_count for piece in body.pieces if piece.chunk_count)
        self._edges = list(accumulate(counts, initial=0))
        # Both are by index, in the order of the chunks. Slices of one run have the same chunks.
        self.pieces: dict[int, PieceInfo] = {piece.index: piece for piece in body.pieces}
        self.piece_chunks: dict[int, range] = {
            index: chunks
            for run, chunks in zip(self._runs, starmap(range, pairwise(self._edges)), strict=True)
            for index in run
        }
        self.size_bytes = sum(piece.size_bytes for piece in body.pieces)
        self._check()

    @classmethod
    def make(
        cls,
        attempt: Attempt,
        base: Entry | None,
        layout: Layout,
        chunk_hashes: bytes,
        pieces: Iterable[PieceInfo],
        labels: dict[str, str],
        sign: envelope.Sign = envelope.unsigned,
    ) -> "Manifest":
        packed_layout = packing.pack(layout.encoded)
        body = _Body(attempt, base, labels, packed_layout, chunk_hashes, list(pieces))
        return cls(envelope.seal([MAGIC, msgspec.msgpack.encode(body)], sign))

    @cached_property
    def hash(self) -> str:
        return hash_weights(self.layout, self.chunk_hashes)

    @cached_property
    def entry(self) -> Entry:
        before_bytes = self.base.total_bytes if self.base else 0
        return Entry(self.attempt, self.hash, self.sealed.checksum, before_bytes + self.size_bytes)

    @property
    def spans(self) -> list[range]:
        return all_spans(self.layout)

    @cached_property
    def compacted_chunks(self) -> dict[int, range]:
        """However the trainer cut its own pieces, a compacted one holds one span."""
        return dict(enumerate(self.spans))

    def pieces_of(self, chunk_index: int) -> range:
        """The index of the trainer's piece that holds this chunk, or those of its slices."""
        return self._runs[bisect_right(self._edges, chunk_index) - 1]

    def chunk_hash(self, index: int) -> bytes:
        return self.chunk_hashes[index * HASH_BYTES : (index + 1) * HASH_BYTES]

    def span_hashes(self, span: range) -> bytes:
        return self.chunk_hashes[span.start * HASH_BYTES : span.stop * HASH_BYTES]

    def hash_at(self, key: ChunkKey) -> bytes | None:
        """The hash of the chunk with this key, if this version has one."""
        chunk = self.layout.find(key)
        return None if chunk is None else self.chunk_hash(chunk.index)

    def _check(self) -> None:
        count, covered = self.layout.chunk_count, self._edges[-1]
        if len(self.chunk_hashes) != count * HASH_BYTES or covered != count:
            raise Corrupt("malformed manifest: its chunks do not match its layout")
        if not all(
            0 <= piece.chunk_count <= MAX_SPAN_CHUNKS and 0 < piece.size_bytes <= MAX_PIECE_BYTES
            for piece in self.pieces.values()
        ) or any(self.layout.span_bytes(it) > MAX_RANGE_BYTES for it in self.piece_chunks.values()):
            raise Corrupt("malformed manifest: a piece is empty or too large")
        if self.base and not (self.base.version < self.version and self.base.total_bytes < 1 << 62):
            raise Corrupt("malformed manifest: its base does not come before it")


def attempt_named_by(start: bytes) -> Attempt | None:
    """What the first bytes of a file say that it is, if it is a manifest."""
    if start[:4] == MAGIC:
        # The attempt follows the byte that opens the body. How long it is depends on its numbers.
        for end in range(6, 6 + _LONGEST_ATTEMPT_BYTES):
            with contextlib.suppress(msgspec.DecodeError):
                return msgspec.msgpack.decode(start[5:end], type=Attempt)
    return None


def _runs_of(pieces: list[PieceInfo]) -> list[range]:
    """For each run of chunks, the indexes of the pieces that hold it."""
    indexes = [piece.index for piece in pieces]
    if not all(one < later for one, later in pairwise([-1, *indexes, MAX_PIECES])):
        raise Corrupt(f"malformed manifest: its pieces' indexes must rise, below {MAX_PIECES}")
    runs: list[range] = []
    for piece in pieces:
        if piece.chunk_count:
            runs.append(range(piece.index, piece.index + 1))
        elif runs and runs[-1].stop == piece.index and len(runs[-1]) < PIECES_PER_RANGE:
            runs[-1] = range(runs[-1].start, piece.index + 1)
        else:
            raise Corrupt("malformed manifest: a slice does not continue the piece before it")
    return runs


@lru_cache(maxsize=4)  # Versions nearly always share a layout, and a large one is costly to build.
def _decompress_layout(packed: bytes) -> Layout:
    return Layout.decode(packing.unpack(packed, MAX_LAYOUT_BYTES, "a manifest's layout"))
