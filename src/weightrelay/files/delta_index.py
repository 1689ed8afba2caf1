"""What a delta file says of itself. See docs/format.md.

Unlike a manifest, it has no hash for each chunk: `patch` can repair none, so it needs only the hash
of the whole. A delta of many small tensors would otherwise be mostly hashes.
"""

import re
from typing import Annotated, NamedTuple

import msgspec

from weightrelay.codec import envelope, packing
from weightrelay.codec.piece import MAX_PIECE_BYTES
from weightrelay.codec.placement import MAX_SPAN_CHUNKS, spans_of_counts
from weightrelay.errors import Corrupt
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import MAX_LAYOUT_BYTES, Manifest
from weightrelay.weights.layout import Layout


class Listed(msgspec.Struct, frozen=True, array_like=True):
    """One piece."""

    chunk_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SPAN_CHUNKS)]
    size_bytes: Annotated[int, msgspec.Meta(ge=1, le=MAX_PIECE_BYTES)]
    checksum: bytes

    @classmethod
    def of(cls, chunks: range, sealed: bytes) -> "Listed":
        return cls(len(chunks), len(sealed), envelope.checksum_of(sealed))


class _Encoded(NamedTuple):
    base_hash: str
    hash: str
    layout: bytes  # packed
    pieces: list[Listed]


class Index(NamedTuple):
    base_hash: str
    hash: str
    layout: Layout
    pieces: list[Listed]

    def encode(self) -> bytes:
        layout = packing.pack(self.layout.encoded)
        return messages.seal(_Encoded(self.base_hash, self.hash, layout, self.pieces))

    @classmethod
    def decode(cls, encoded: bytes) -> "Index":
        base_hash, own_hash, packed, pieces = messages.unseal(encoded, _Encoded, "its index")
        layout = Layout.decode(packing.unpack(packed, MAX_LAYOUT_BYTES, "its layout"))
        return cls(base_hash, own_hash, layout, pieces)

    @classmethod
    def from_manifest(cls, encoded: bytes) -> "Index":
        """WRD1 and WRD2 have a manifest in its place."""
        manifest = Manifest(encoded)
        if list(manifest.pieces) != list(range(len(manifest.pieces))):
            raise Corrupt("its pieces are not numbered from 0 without gaps")
        pieces = [Listed(p.chunk_count, p.size_bytes, p.checksum) for p in manifest.pieces.values()]
        base_hash = manifest.base.hash if manifest.base else ""
        return cls(base_hash, manifest.hash, manifest.layout, pieces)

    def checked_spans(self) -> list[range]:
        """The chunks of each piece. Raises Corrupt unless the index agrees with itself."""
        if not all(re.fullmatch("[0-9a-f]{64}", it) for it in (self.base_hash, self.hash)):
            raise Corrupt("it names no base, or no result")
        if self.layout.files:
            raise Corrupt("it carries more than weights")
        return spans_of_counts(self.layout, [piece.chunk_count for piece in self.pieces])
