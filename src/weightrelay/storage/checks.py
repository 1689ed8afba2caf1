"""This module checks a manifest, a piece or a chunk before use. A failure raises Corrupt.

To *open* an item is to parse it and check its signature or checksum. To *prove* a compacted piece
is also to decode it and compare its chunks' hashes with the manifest's.
"""

from collections.abc import Iterable, Mapping

import numpy as np

from weightrelay.codec import envelope
from weightrelay.codec.chunk import coding_of, decode_chunk
from weightrelay.codec.piece import (
    Attempt,
    Item,
    Piece,
    PieceName,
    decode_piece,
    decode_pieces,
    piece_named_by,
    places_in,
)
from weightrelay.codec.tables import RecordSpace, prove_rows
from weightrelay.errors import Corrupt
from weightrelay.net.keyring import Keyring
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.manifest import Manifest, attempt_named_by
from weightrelay.weights.hashing import hash_chunk

NAMING_BYTES = 64  # An item's header names it within this many bytes.


def is_misnamed(item: Item, start: bytes) -> bool:
    """Returns whether a file's header names another item. A newer format names nothing."""
    return (piece_named_by(start) or attempt_named_by(start) or item) != item


def open_manifest(
    keys: Keyring, attempt: Attempt, data: bytes | bytearray | memoryview
) -> Manifest:
    manifest = Manifest(bytes(data), keys.verify_trainer)
    if manifest.attempt != attempt:
        raise Corrupt(f"the manifest of {manifest.attempt} came in place of that of {attempt}")
    return manifest


def is_untrusted(keys: Keyring, attempt: Attempt, data: bytes) -> bool:
    """Returns whether only a manifest's signature is wrong, as when its key has been retired. This
    raises if the manifest is damaged."""
    sealed = envelope.unseal(data, "a manifest")
    try:
        keys.verify_trainer(sealed.body_hash, sealed.signature)
    except Corrupt:
        return attempt_named_by(data[:NAMING_BYTES]) == attempt
    return False


def open_signed_piece(
    keys: Keyring, name: PieceName, data: bytes | bytearray | memoryview
) -> Piece:
    """Opens a piece by the trainer's signature, which works before the manifest exists."""
    return open_signed_pack(keys, {name: data})[0]


def open_signed_pack(
    keys: Keyring, pack: Mapping[PieceName, bytes | bytearray | memoryview]
) -> list[Piece]:
    pieces = decode_pieces([memoryview(data) for data in pack.values()])
    are_signed = len(pieces) > 1 and keys.has_trainer_signed([it.sealed for it in pieces])
    for name, piece in zip(pack, pieces, strict=True):
        if not are_signed:
            keys.verify_trainer(piece.sealed.body_hash, piece.sealed.signature)
        if name.compacted or piece.name != name:
            raise Corrupt(f"that is not the trainer's piece {name}")
    return pieces


def open_piece(step: Step, index: int, data: bytes | bytearray | memoryview) -> Piece:
    check_piece(step, index, piece := decode_piece(memoryview(data)))
    return piece


def check_piece(step: Step, index: int, piece: Piece) -> None:
    """Checks a piece against its manifest. The manifest has no checksum for a compacted piece,
    which can be verified only by decoding it."""
    manifest = step.manifest
    named = step.compacted or piece.sealed.checksum == manifest.pieces[index].checksum
    if not named or piece.name != step.piece(index) or piece.span != step.piece_chunks[index]:
        raise Corrupt(f"another piece came in place of {step.piece(index)}")


def prove_piece(step: Step, index: int, data: bytes | bytearray | memoryview) -> Piece:
    """Makes the full check of a piece, for a node that will keep it and pass it on."""
    piece = open_piece(step, index, data)
    if step.compacted:
        prove_chunks(step.manifest, piece, piece.span)
    return piece


def prove_pack(
    manifest: Manifest, pack: Mapping[PieceName, bytes | bytearray | memoryview]
) -> list[Piece]:
    """Does what `prove_piece` does for pieces of one series."""
    step = Step(manifest, next(iter(pack)).compacted)
    if unknown := [name for name in pack if name.index not in step.piece_chunks]:
        raise Corrupt(f"there is no piece {unknown[0]}")
    if step.compacted:
        return [prove_piece(step, name.index, data) for name, data in pack.items()]
    pieces = decode_pieces([memoryview(data) for data in pack.values()])
    for name, piece in zip(pack, pieces, strict=True):
        check_piece(step, name.index, piece)
    return pieces


def prove_chunks(manifest: Manifest, piece: Piece, indexes: Iterable[int]) -> None:
    """Decodes and hashes chunks of a compacted piece in the CPU's cache, and keeps nothing."""
    layout, chunks = manifest.layout, np.fromiter(indexes, np.int64)
    sizes_bytes, dtypes = layout.chunk_sizes_bytes[chunks], layout.chunk_dtypes[chunks]
    no_room = RecordSpace(memoryview(bytearray(8)), np.full(1, 8, np.int64), 0)
    made = prove_rows([places_in([piece], chunks)], None, sizes_bytes, dtypes, chunks, no_room)
    for index in chunks[(made.hashes != manifest.hashes[chunks]).any(axis=1)]:
        coding_of(piece.chunk(index))  # An unknown coding raises a more helpful error.
        raise _mismatch(manifest, index)


def open_chunk(
    manifest: Manifest, index: int, coded: bytearray | memoryview, out: memoryview
) -> None:
    decode_chunk(memoryview(coded), None, out, manifest.layout.chunks[index].tensor.dtype)
    if hash_chunk(out) != manifest.chunk_hash(index):
        raise _mismatch(manifest, index)


def _mismatch(manifest: Manifest, index: int) -> Corrupt:
    return Corrupt(f"chunk {index} of version {manifest.version} does not match its hash")
