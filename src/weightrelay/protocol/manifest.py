"""A manifest says what a version is and which pieces make it. See docs/format.md.

Each manifest names its base's manifest by checksum, so the one that the log names vouches for the
whole chain behind it.

A manifest is kept whole, so that it is of use once its base has been deleted. But its layout and
most of its hashes may be its base's, and come to megabytes. So a node that holds the base's
manifest is sent an *abridged* one, from which it makes the same bytes again.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property, lru_cache
from itertools import accumulate, pairwise, starmap
from typing import Annotated, Any

import msgspec
import numpy as np
import numpy.typing as npt

from weightrelay.codec import envelope, packing
from weightrelay.codec.piece import (
    MAX_PIECE_BYTES,
    MAX_PIECES,
    MAX_RANGE_BYTES,
    MAX_RANGES,
    MAX_SPAN_CHUNKS,
    PIECES_PER_RANGE,
    Attempt,
    plan_spans,
)
from weightrelay.errors import Corrupt, Missing
from weightrelay.protocol.placement import Ranges
from weightrelay.weights.hashing import HASH_BYTES, hash_weights
from weightrelay.weights.layout import ChunkKey, Layout

MAGIC, _OLDER_MAGIC = b"WRM2", b"WRM1"
_ABRIDGED_MAGIC = b"WRA1"
MAX_MANIFEST_BYTES = 128 << 20  # for 3 TB of weights
MAX_LAYOUT_BYTES = 32 << 20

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


class _Body(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    attempt: Attempt
    base: Entry | None
    labels: dict[str, str]
    layout: bytes  # compressed
    chunk_hashes: bytes
    pieces: list[PieceInfo]
    # Of stores, over which the ranges are dealt. A delta file has neither groups nor ranges.
    groups: Annotated[int, msgspec.Meta(ge=0, le=MAX_RANGES)] = 0
    # If the layout is the base's, a packed bitmap of the chunks whose hashes are not.
    changed: bytes = b""


class _Fields(msgspec.Struct, array_like=True):
    """A body of which little is parsed. An abridged one's signature can't be checked yet."""

    attempt: msgspec.Raw
    base: Entry
    labels: msgspec.Raw
    layout: bytes
    chunk_hashes: bytes
    pieces: msgspec.Raw
    groups: msgspec.Raw
    changed: bytes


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
        self.groups = body.groups
        self._packed_layout = body.layout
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
        self._changed = body.changed
        self._check()

    @classmethod
    def make(
        cls,
        attempt: Attempt,
        base: "Manifest | Entry | None",
        layout: Layout,
        chunk_hashes: bytes,
        pieces: Iterable[PieceInfo],
        labels: dict[str, str],
        sign: envelope.Sign = envelope.unsigned,
        groups: int = 1,
    ) -> "Manifest":
        """It can be abridged only if it is given its base's manifest, and not just the entry."""
        if isinstance(base, Manifest) and base.layout == layout:
            differs = _rows(chunk_hashes) != _rows(base.chunk_hashes)
            packed, changed = base._packed_layout, _pack_changed(differs)
        else:
            packed, changed = packing.pack(layout.encoded), b""
        entry = base.entry if isinstance(base, Manifest) else base
        body = _Body(attempt, entry, labels, packed, chunk_hashes, list(pieces), groups, changed)
        return cls(envelope.seal([MAGIC, msgspec.msgpack.encode(body)], sign))

    def abridged_for(self, held: Attempt | None) -> bytes | None:
        """For a node that holds the manifest of that attempt. None if it needs this one whole."""
        return self.shortest if self._changed and self.base and self.base.attempt == held else None

    @property
    def shortest(self) -> bytes:
        """What to send to a node that is sure to hold the base's manifest, or can fetch it."""
        return _abridge(self) if self._changed and self.base else self.encoded

    @cached_property
    def sent_bytes(self) -> int:
        """Of the pieces and the manifest, to a region that has the version before."""
        return self.size_bytes + len(self.shortest)

    @cached_property
    def hash(self) -> str:
        return hash_weights(self.layout, self.chunk_hashes)

    @cached_property
    def entry(self) -> Entry:
        before_bytes = self.base.total_bytes if self.base else 0
        return Entry(self.attempt, self.hash, self.sealed.checksum, before_bytes + self.size_bytes)

    @cached_property
    def ranges(self) -> Ranges:
        """The pieces' indexes tell where each begins."""
        starts: dict[int, int] = {}
        for run, start in zip(self._runs, self._edges, strict=False):
            starts.setdefault(run.start // PIECES_PER_RANGE, start)
        return _shared(Ranges(self.layout, self.groups, tuple(starts.items())))

    @cached_property
    def spans(self) -> list[range]:
        return list(self.ranges.spans.values())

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
        if self.groups and not _is_well_cut(self.ranges):
            raise Corrupt("malformed manifest: a range is too large")
        if self.base and not (self.base.version < self.version and self.base.total_bytes < 1 << 62):
            raise Corrupt("malformed manifest: its base does not come before it")
        if self._changed:
            _unpack_changed(self._changed, self.layout)


# Gives those that a node has in memory.
OpenManifests = Callable[[], Mapping[Attempt, Manifest]]


def newest_before(attempt: Attempt, held: Iterable[Attempt]) -> Attempt | None:
    """Of these, the likeliest to be its base."""
    return max((it for it in held if it.version < attempt.version), default=None)


def abridged_from(data: bytes | bytearray) -> Attempt | None:
    """The attempt whose manifest `expand` needs, or None if this manifest is whole."""
    return _fields_of(data).base.attempt if data.startswith(_ABRIDGED_MAGIC) else None


def expand(data: bytes | bytearray, held: Mapping[Attempt, Manifest]) -> bytes:
    """The whole manifest, whose checksum and signature have yet to be checked."""
    if not data.startswith(_ABRIDGED_MAGIC):
        return bytes(data)
    fields = _fields_of(data)
    if (base := held.get(fields.base.attempt)) is None:
        raise Missing(f"the manifest of {fields.base.attempt} is needed to expand the next")
    changed = _unpack_changed(fields.changed, base.layout)
    if len(fields.chunk_hashes) != changed.sum() * HASH_BYTES:
        raise Corrupt("malformed manifest: its hashes are not those of its changed chunks")
    hashes = _rows(base.chunk_hashes).copy()
    hashes[changed] = _rows(fields.chunk_hashes)
    fields.layout, fields.chunk_hashes = base._packed_layout, hashes.tobytes()
    return b"".join([MAGIC, msgspec.msgpack.encode(fields), data[-envelope.TRAILER_BYTES :]])


@lru_cache(maxsize=2)  # Every subscriber asks for the newest.
def _abridge(manifest: Manifest) -> bytes:
    fields = _fields_of(manifest.encoded)
    hashes = _rows(fields.chunk_hashes)[_unpack_changed(fields.changed, manifest.layout)]
    fields.layout, fields.chunk_hashes = b"", hashes.tobytes()
    trailer = manifest.encoded[-envelope.TRAILER_BYTES :]
    return b"".join([_ABRIDGED_MAGIC, msgspec.msgpack.encode(fields), trailer])


def _fields_of(data: bytes | bytearray) -> _Fields:
    try:
        return msgspec.msgpack.decode(memoryview(data)[4 : -envelope.TRAILER_BYTES], type=_Fields)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Corrupt(f"malformed manifest: {error}") from None


def _rows(hashes: bytes) -> npt.NDArray[Any]:
    return np.frombuffer(hashes, f"V{HASH_BYTES}")


def _pack_changed(changed: npt.NDArray[np.bool_]) -> bytes:
    return packing.pack(np.packbits(changed, bitorder="little").tobytes())


def _unpack_changed(packed: bytes, layout: Layout) -> npt.NDArray[np.bool_]:
    size_bytes = -(-layout.chunk_count // 8)
    bitmap = packing.unpack(packed, size_bytes, "a manifest's bitmap of changed chunks")
    if len(bitmap) != size_bytes:
        raise Corrupt("malformed manifest: its bitmap of changed chunks is cut short")
    bits = np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")
    return bits[: layout.chunk_count].view(np.bool_)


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


@lru_cache(maxsize=4)
def _shared(ranges: Ranges) -> Ranges:
    """Versions nearly always have equal ranges, whose spans then needn't be worked out again."""
    return ranges


@lru_cache(maxsize=4)
def _is_well_cut(ranges: Ranges) -> bool:
    """Otherwise the pieces of a compacted keyframe would run into the next range's indexes."""
    cuts = (plan_spans(ranges.layout, slice(it.start, it.stop)) for it in ranges.chunks.values())
    return all(len(spans) <= PIECES_PER_RANGE for spans in cuts)


@lru_cache(maxsize=4)  # Versions nearly always share a layout, and a large one is costly to build.
def _decompress_layout(packed: bytes) -> Layout:
    return Layout.decode(packing.unpack(packed, MAX_LAYOUT_BYTES, "a manifest's layout"))
