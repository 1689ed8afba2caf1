"""An *excerpt* is a piece that encodes only some of its chunks. The others look unchanged.

A sharded trainer's rank holds a few chunks of nearly every piece, so whole pieces would make the
stores send the chain many times over. Nobody signs an excerpt. Like a compacted piece, it is
verified only by the hashes of its decoded chunks. See journal/resume.md.
"""

import numpy as np
import numpy.typing as npt

from weightrelay.codec.piece import Piece, decode_piece, encode_piece
from weightrelay.errors import Corrupt
from weightrelay.protocol.catchup import Step

Mask = npt.NDArray[np.bool_]  # This has an element for each chunk of a piece.


def make_excerpt(piece: Piece, bitmap: bytes) -> bytes:
    wanted = np.unpackbits(np.frombuffer(bitmap, np.uint8), count=len(piece.span))
    turns = np.flatnonzero(np.diff(wanted, prepend=0, append=0))
    parts = [piece.payload[start:stop] for start, stop in piece.edges_bytes[turns].reshape(-1, 2)]
    sizes_bytes = piece.sizes_bytes * wanted
    return encode_piece(
        piece.name, piece.span.start, parts, slices=piece.slices, sizes_bytes=sizes_bytes
    )


def open_excerpt(step: Step, index: int, data: memoryview) -> Piece:
    piece = decode_piece(memoryview(data))
    if piece.name != step.piece(index) or piece.span != step.piece_chunks[index]:
        raise Corrupt(f"an excerpt of another piece came in place of {step.piece(index)}")
    return piece
