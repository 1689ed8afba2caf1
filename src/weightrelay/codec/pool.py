"""Chunks with few changes, entropy-coded together. See "Pooled piece" in docs/format.md.

A chunk that is coded alone pays 50 to 170 bytes for its tables and its size, which may be more than
its changes take. So the coder also gives such a chunk's *plain steps*: the coding STEPS, with no
stream entropy-coded. A pool joins the like streams of a piece's chunks, and codes each with one
table. Opening it gives the plain steps back byte for byte, and those decode as any chunk does.
"""

import struct
from collections.abc import Iterator, Sequence
from io import BytesIO
from itertools import zip_longest

import numpy as np

from weightrelay.codec import _kernel
from weightrelay.codec.chunk import Coding
from weightrelay.codec.planes import WIDTHS, scratch
from weightrelay.errors import Corrupt
from weightrelay.weights.layout import CHUNK_BYTES

MAX_PLAIN_BYTES = 4 << 20  # of all the plain steps in one pool
_SIZE = struct.Struct("<I")
_STEPS = struct.Struct("<BII")  # the coding, changes, gap bytes
_ROW_BYTES = 16  # four u32: the size of a coding that is not pooled, changes, skips, shape
_OBJECTS_BYTES = 400  # that Python needs for each chunk of an opened pool
_MALFORMED = "a piece has a malformed pool"


def encode_pool(coded: Sequence[bytes | memoryview], steps: Sequence[bytes]) -> bytes:
    """Holds each chunk's plain steps, if it has any and there is room, and otherwise its coding."""
    rows, pooled, alone, plain_bytes = [], [], [], 0
    for coding, plain in zip(coded, steps, strict=True):
        if not plain or plain_bytes + len(plain) > MAX_PLAIN_BYTES:
            rows.append((len(coding), 0, 0, 0))
            alone.append(coding)
            continue
        _, changes, gap_bytes = _STEPS.unpack_from(plain)
        pooled.append(streams := list(_streams_of(plain)))
        digits = (1 + _plane_sizes(changes).index(len(plane)) for plane in streams[1:])
        shape = sum(digit << 2 * place for place, digit in enumerate(digits))
        rows.append((0, changes, gap_bytes - changes, shape))
        plain_bytes += len(plain)
    table = np.array(rows, "<u4").view(np.uint8).reshape(-1, _ROW_BYTES)
    columns = [*map(bytes, table.T), *map(b"".join, zip_longest(*pooled, fillvalue=b""))]
    return b"".join([_SIZE.pack(plain_bytes), *map(_encode_column, columns), *alone])


class Pool:
    """A node does no work for a piece that nobody has vouched for, or that it only passes on. And
    a pool never keeps what it has opened, which may be a thousand times its size."""

    def __init__(self, encoded: memoryview, count: int) -> None:
        self._encoded, self._count = encoded[_SIZE.size :], count
        self.plain_bytes = int.from_bytes(encoded[: _SIZE.size], "little")
        if not self._encoded or self.plain_bytes > MAX_PLAIN_BYTES:
            raise Corrupt(_MALFORMED)

    @property
    def opened_bytes(self) -> int:
        """About how much `open` returns."""
        return len(self._encoded) + self.plain_bytes + _OBJECTS_BYTES * self._count

    def open(self) -> list[memoryview]:
        """Each chunk's coding. It may raise Corrupt, and belongs on a thread."""
        source = BytesIO(self._encoded)
        table = b"".join(_decode_column(source, self._count) for _ in range(_ROW_BYTES))
        by_row = np.frombuffer(table, np.uint8).reshape(_ROW_BYTES, self._count).T.tobytes()
        rows = [(row[0], row[1], _stream_sizes(*row)) for row in struct.iter_unpack("<4I", by_row)]
        pooled = [sizes for _, _, sizes in rows if sizes]
        if sum(_STEPS.size + _SIZE.size * len(it) + sum(it) for it in pooled) != self.plain_bytes:
            raise Corrupt(_MALFORMED)
        totals = map(sum, zip_longest(*pooled, fillvalue=0))
        columns = [BytesIO(_decode_column(source, total)) for total in totals]
        if sum(row[0] for row in rows) != len(self._encoded) - source.tell():
            raise Corrupt(_MALFORMED)

        def chunk(size_bytes: int, changes: int, sizes: list[int]) -> bytes:
            if not sizes:
                return source.read(size_bytes)
            streams = (_SIZE.pack(n) + it.read(n) for n, it in zip(sizes, columns, strict=False))
            return b"".join([_STEPS.pack(Coding.STEPS, changes, sizes[0]), *streams])

        return [memoryview(chunk(*row)) for row in rows]


def _plane_sizes(changes: int) -> tuple[int, int, int]:
    """A plain plane is all zeros, or has a byte for each change, or a bit for each."""
    return 0, changes, (changes + 7) // 8


def _stream_sizes(size_bytes: int, changes: int, skips: int, shape: int) -> list[int]:
    """Of the gaps and each plane, from a row of the table. Empty if the chunk is not pooled."""
    if not (changes or skips or shape):
        return []
    digits = [shape >> shift & 3 for shift in range(0, shape.bit_length(), 2)]
    if size_bytes or not changes or not all(digits):
        raise Corrupt(_MALFORMED)
    return [changes + skips, *(_plane_sizes(changes)[digit - 1] for digit in digits)]


def _streams_of(plain: bytes) -> Iterator[bytes]:
    start = _STEPS.size
    while start < len(plain):
        end = start + _SIZE.size + _SIZE.unpack_from(plain, start)[0]
        yield plain[start + _SIZE.size : end]
        start = end


def _encode_column(plain: bytes) -> bytes:
    """One stream for each MiB. The planes of U8 words are just that: a single stream."""
    blocks = (memoryview(plain)[at : at + CHUNK_BYTES] for at in range(0, len(plain), CHUNK_BYTES))
    return b"".join(_kernel.encode_planes(WIDTHS["U8"], it, None, scratch.view) for it in blocks)


def _decode_column(source: BytesIO, size_bytes: int) -> bytes:
    plain = memoryview(bytearray(size_bytes))
    for at in range(0, size_bytes, CHUNK_BYTES):
        stream = source.read(_SIZE.size)
        stream += source.read(int.from_bytes(stream, "little"))
        block = plain[at : at + CHUNK_BYTES]
        if not _kernel.decode_planes(WIDTHS["U8"], stream, None, block, scratch.view):
            raise Corrupt(_MALFORMED)
    return bytes(plain)
