"""A manifest describes a version and lists its pieces. docs/format.md specifies the format.

Each manifest contains the checksum of its base's manifest, so the manifest that the log names
authenticates the whole chain behind it.
"""

import contextlib
from bisect import bisect_right
from collections.abc import Iterable
from functools import cached_property, lru_cache
from operator import attrgetter
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from weightrelay.codec import envelope, packing
from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt
from weightrelay.codec.placement import (
    MAX_PIECES,
    MAX_RANGE_BYTES,
    MAX_SPAN_CHUNKS,
    PIECES_PER_RANGE,
    all_spans,
    plan_spans,
    spans_of_counts,
)
from weightrelay.errors import Corrupt
from weightrelay.weights.hashing import HASH_BYTES, hash_weights
from weightrelay.weights.layout import ChunkKey, Column, Layout

MAGIC, _SPANLESS_MAGIC, _OLDER_MAGIC = b"WRM3", b"WRM2", b"WRM1"
MAX_MANIFEST_BYTES = 128 << 20  # for 3 TB of weights
MAX_LAYOUT_BYTES = 128 << 20  # for over a million tensors
MAX_SEAL_BYTES = 4096
_LONGEST_ATTEMPT_BYTES = 28

# etcd keeps the log as JSON, which could hold numbers that are too large for a message.
Natural = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """An entry identifies a version, in the log and in the next version's manifest."""

    attempt: Attempt
    hash: str
    checksum: bytes  # the checksum of the manifest
    # This is the total size of the pieces of every version up to this one. The difference between
    # two entries is the size of the chain between them.
    total_bytes: Natural

    @property
    def version(self) -> int:
        return self.attempt.version


class PieceInfo(msgspec.Struct, frozen=True, array_like=True, gc=False):
    index: int  # A delta's indexes have gaps.
    chunk_count: int  # This is 0 in a slice that continues the previous piece.
    size_bytes: int
    checksum: bytes

    @classmethod
    def of(cls, index: int, chunks: range, sealed: bytes) -> "PieceInfo":
        return cls(index, len(chunks), len(sealed), envelope.checksum_of(sealed))


class _Body(msgspec.Struct, frozen=True, array_like=True):
    attempt: Attempt
    base: Entry | None
    labels: dict[str, str]
    layout: memoryview  # compressed by `packing`
    chunk_hashes: memoryview
    pieces: list[PieceInfo]
    spans: bytes = b""  # the number of chunks in each span, packed


class Seal(msgspec.Struct, frozen=True, array_like=True):
    """A seal holds what can't be derived of a delta's manifest from its pieces and its base."""

    piece_count: int
    labels: dict[str, str]
    body_hash: bytes  # This verifies the assembled manifest in a cluster that has no signing keys.
    signature: bytes

    @classmethod
    def decode(cls, encoded: bytes) -> "Seal":
        try:
            return msgspec.msgpack.decode(encoded, type=cls)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise Corrupt(f"malformed seal: {error}") from None


class Manifest:
    """Holds a parsed manifest. Its tables are views of `encoded` and not copies, because a node has
    dozens of manifests open, of up to 128 MB each."""

    def __init__(
        self, encoded: bytes, verify: envelope.Verify | None = None, layout: Layout | None = None
    ) -> None:
        """Parses `encoded`, and raises Corrupt unless it is a self-consistent manifest. Only the
        code that made the manifest may pass `layout`, which saves decoding the layout."""
        self.encoded = encoded
        self.sealed = envelope.unseal(encoded, "a manifest")
        if verify:  # Verify before parsing, which takes many times a manifest's size in memory.
            verify(self.sealed.body_hash, self.sealed.signature)
        if self.sealed.body[:4] == _OLDER_MAGIC:
            raise Corrupt("a manifest is in the older format WRM1, which is no longer read")
        if self.sealed.body[:4] not in (MAGIC, _SPANLESS_MAGIC):
            raise Corrupt("not a manifest, or one in a newer format: upgrade weightrelay")
        try:
            body = msgspec.msgpack.decode(self.sealed.body[4:], type=_Body)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise Corrupt(f"malformed manifest: {error}") from None
        self.attempt = body.attempt
        self.version = body.attempt.version
        self.base = body.base
        self.labels = body.labels
        self.layout: Layout = layout or _unpack_layout(bytes(body.layout))
        self.chunk_hashes = body.chunk_hashes
        self._body = body
        indexes, counts, sizes_bytes = _columns(body.pieces)
        # These are the boundaries of the pieces' runs of chunks.
        self._edges = np.concatenate(([0], counts[counts > 0].cumsum()))
        self._firsts, self._slices = _runs_of(indexes, counts)
        self.size_bytes = int(sizes_bytes.sum())
        self._check()
        if bool(body.spans) != (self.sealed.body[:4] == MAGIC):
            raise Corrupt("malformed manifest: its spans do not match its format")
        # A compacted piece always holds one span, however the trainer cut its own pieces.
        self.spans, self.compacted_chunks = _unpack_spans(self.layout, body.spans)

    @classmethod
    def make(
        cls,
        attempt: Attempt,
        base: Entry | None,
        layout: Layout,
        chunk_hashes: bytes | memoryview,
        pieces: Iterable[PieceInfo],
        labels: dict[str, str],
        sign: envelope.Sign = envelope.unsigned,
    ) -> "Manifest":
        packed, spans = _pack_layout(layout)
        body = _Body(attempt, base, labels, packed, memoryview(chunk_hashes), list(pieces), spans)
        return cls(envelope.seal([MAGIC, msgspec.msgpack.encode(body)], sign), layout=layout)

    @property
    def seal(self) -> bytes:
        """Returns the encoded `Seal`, or b"" if the labels are too long to push to every node."""
        sealed = self.sealed
        seal = Seal(len(self._body.pieces), self.labels, sealed.body_hash, sealed.signature)
        return encoded if len(encoded := msgspec.msgpack.encode(seal)) <= MAX_SEAL_BYTES else b""

    def encode_successor(
        self, attempt: Attempt, chunk_hashes: memoryview, pieces: list[PieceInfo], seal: Seal
    ) -> bytes:
        """Assembles the manifest of a delta on this version, with the same layout. Raises Corrupt
        unless the result has the hash in `seal`. The signature is not checked here."""

        def sign(body_hash: bytes) -> bytes:
            if body_hash != seal.body_hash:
                raise Corrupt("its pieces and its base do not give what its seal names")
            return seal.signature

        own = self._body
        body = _Body(attempt, self.entry, seal.labels, own.layout, chunk_hashes, pieces, own.spans)
        return envelope.seal([MAGIC, msgspec.msgpack.encode(body)], sign)

    @cached_property
    def hash(self) -> str:
        return hash_weights(self.layout, self.chunk_hashes)

    @cached_property
    def entry(self) -> Entry:
        before_bytes = self.base.total_bytes if self.base else 0
        return Entry(self.attempt, self.hash, self.sealed.checksum, before_bytes + self.size_bytes)

    @cached_property
    def hashes(self) -> NDArray[np.uint8]:
        """Returns `chunk_hashes` as an array with a row for each chunk."""
        return np.frombuffer(self.chunk_hashes, np.uint8).reshape(-1, HASH_BYTES)

    @cached_property
    def pieces(self) -> dict[int, PieceInfo]:
        """Returns the pieces by index, in the order of their chunks."""
        return {piece.index: piece for piece in self._body.pieces}

    @cached_property
    def piece_chunks(self) -> dict[int, range]:
        """Maps each piece's index to its chunks. The slices of one run have the same chunks."""
        starts, stops = (it.repeat(self._slices) for it in (self._edges[:-1], self._edges[1:]))
        return dict(zip(self.pieces, map(range, starts.tolist(), stops.tolist()), strict=True))

    def pieces_of(self, chunk_index: int) -> range:
        """Returns the index of the trainer's piece with this chunk, or those of its slices."""
        run = bisect_right(self._edges.data, chunk_index) - 1
        return range(first := self._firsts.item(run), first + self._slices.item(run))

    def chunk_hash(self, index: int) -> bytes:
        return bytes(self.chunk_hashes[index * HASH_BYTES : (index + 1) * HASH_BYTES])

    def hash_at(self, key: ChunkKey) -> bytes | None:
        """Returns the hash of the chunk with this key, or None if this version lacks it."""
        chunk = self.layout.find(key)
        return None if chunk is None else self.chunk_hash(chunk.index)

    def _check(self) -> None:
        count, covered = self.layout.chunk_count, self._edges[-1]
        if len(self.chunk_hashes) != count * HASH_BYTES or covered != count:
            raise Corrupt("malformed manifest: its chunks do not match its layout")
        if (np.diff(self.layout.chunk_edges_bytes[self._edges]) > MAX_RANGE_BYTES).any():
            raise Corrupt("malformed manifest: a piece is empty or too large")
        if self.base and not (self.base.version < self.version and self.base.total_bytes < 1 << 62):
            raise Corrupt("malformed manifest: its base does not come before it")


def attempt_named_by(start: bytes) -> Attempt | None:
    """Returns the attempt that a file's first bytes name, or None if the file is not a manifest."""
    if start[:4] in (MAGIC, _SPANLESS_MAGIC):
        # The attempt follows the body's first byte, and its length depends on its numbers.
        for end in range(6, 6 + _LONGEST_ATTEMPT_BYTES):
            with contextlib.suppress(msgspec.DecodeError):
                return msgspec.msgpack.decode(start[5:end], type=Attempt)
    return None


def _columns(pieces: list[PieceInfo]) -> tuple[Column, Column, Column]:
    """Validates and returns the pieces' indexes, chunk counts and sizes."""

    def column(field: str, least: int, most: int, complaint: str) -> Column:
        values = list(map(attrgetter(field), pieces))
        if values and not least <= min(values) <= max(values) <= most:
            raise Corrupt(f"malformed manifest: {complaint}")
        return np.array(values, np.int64)

    must_rise = f"its pieces' indexes must rise, below {MAX_PIECES}"
    indexes = column("index", 0, MAX_PIECES - 1, must_rise)
    if (np.diff(indexes) <= 0).any():
        raise Corrupt(f"malformed manifest: {must_rise}")
    counts = column("chunk_count", 0, MAX_SPAN_CHUNKS, "a piece is empty or too large")
    return (
        indexes,
        counts,
        column("size_bytes", 1, MAX_PIECE_BYTES, "a piece is empty or too large"),
    )


def _runs_of(indexes: Column, counts: Column) -> tuple[Column, Column]:
    """Returns, for each run of chunks, the index of its first piece and its number of pieces."""
    starts = np.flatnonzero(counts)
    slices = np.diff(starts, append=len(counts))
    follows = np.diff(indexes, prepend=-2) == 1
    if not follows[counts == 0].all() or (slices > PIECES_PER_RANGE).any():
        raise Corrupt("malformed manifest: a slice does not continue the piece before it")
    return indexes[starts], slices


# These functions are cached, because versions nearly always share a layout, and a large layout is
# costly to pack and to build.


@lru_cache(maxsize=4)
def _pack_layout(layout: Layout) -> tuple[memoryview, bytes]:
    """Returns the packed layout and its packed table of spans."""
    spans = packing.pack_numbers(list(map(len, all_spans(layout))))
    return memoryview(packing.pack(layout.encoded)), spans


@lru_cache(maxsize=4)
def _unpack_layout(packed: bytes) -> Layout:
    return Layout.decode(packing.unpack(packed, MAX_LAYOUT_BYTES, "a manifest's layout"))


@lru_cache(maxsize=4)
def _unpack_spans(layout: Layout, packed: bytes) -> tuple[list[range], dict[int, range]]:
    """Returns the spans twice: as a list, and as a dictionary by number."""
    if packed:
        counts = packing.unpack_numbers(packed, layout.chunk_count, "a manifest's table of spans")
        spans = spans_of_counts(layout, counts)
    else:
        spans = plan_spans(layout)
    return spans, dict(enumerate(spans))
