"""Zstandard for layouts, headers and tables, such that a few bytes can't expand into very many."""

import contextlib
import struct
import threading
from collections.abc import Sequence

import numpy as np
import zstandard
from numpy.typing import ArrayLike, NDArray

from weightrelay.errors import Corrupt

_FREE_BYTES = 1 << 20
_MAX_RATIO = 64
_SKIPPABLE = struct.Struct("<4sI")  # a frame that every decoder passes over
_NUMBER_BYTES = 3
_PLACE_VALUES = np.array([1, 1 << 8, 1 << 16], np.int64)


class _Contexts(threading.local):
    """Making one takes longer than coding a piece's table with it."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(1)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def pack(plain: bytes) -> bytes:
    """Padded, in the rare case that it would shrink too well to be unpacked."""
    frame = zstandard.compress(plain, 9)
    lacking_bytes = (len(plain) - _FREE_BYTES) // _MAX_RATIO + 1 - len(frame)
    if lacking_bytes <= 0:
        return frame
    return frame + _SKIPPABLE.pack(b"P*M\x18", lacking_bytes) + bytes(lacking_bytes)


def unpack(packed: bytes | memoryview, limit_bytes: int, what: str) -> bytes:
    limit_bytes = min(limit_bytes, _FREE_BYTES + _MAX_RATIO * len(packed))
    plain = bytearray()
    try:
        with zstandard.ZstdDecompressor(max_window_size=8 << 20).stream_reader(packed) as reader:
            while block := reader.read(1 << 16):
                plain += block
                if len(plain) > limit_bytes:
                    raise Corrupt(f"{what} is too large")
    except zstandard.ZstdError as error:
        raise Corrupt(f"{what} is malformed ({error})") from None
    return bytes(plain)


def pack_numbers(numbers: ArrayLike) -> bytes:
    """Each is below 2**24. Their lowest bytes come first, then the middle and the highest ones, so
    that a run of zeros, or of numbers that are alike, costs next to nothing."""
    planes = np.asarray(numbers).astype("<u4").view(np.uint8).reshape(-1, 4).T
    if planes[_NUMBER_BYTES].any():
        raise ValueError("a number is too large for a table")
    return _contexts.compressor.compress(planes[:_NUMBER_BYTES].tobytes())


def decompress_tables(tables: Sequence[memoryview], most: int) -> list[bytes]:
    """Decompresses several tables for `unpack_numbers`, and gives up the GIL only once.

    If any of them is amiss, it returns nothing for each, and `unpack_numbers` finds the fault.
    """
    with contextlib.suppress(zstandard.ZstdError, ValueError):
        fit = all(0 < zstandard.frame_content_size(it) <= _NUMBER_BYTES * most for it in tables)
        if fit and "multi_decompress_to_buffer" in zstandard.backend_features:
            plains = _contexts.decompressor.multi_decompress_to_buffer(list(tables))
            return [plains[number].tobytes() for number in range(len(tables))]
    return [b""] * len(tables)


def unpack_numbers(
    packed: bytes | memoryview, most: int, what: str, plain: bytes = b""
) -> NDArray[np.int64]:
    """`plain` is what `decompress_tables` has returned for this table, if it was called."""
    try:
        if not 0 <= zstandard.frame_content_size(packed) <= _NUMBER_BYTES * most:
            raise Corrupt(f"{what} is too large")
        plain = plain or _contexts.decompressor.decompress(packed)
        planes = np.frombuffer(plain, np.uint8).reshape(_NUMBER_BYTES, -1)
    except (zstandard.ZstdError, ValueError) as error:
        raise Corrupt(f"{what} is malformed ({error})") from None
    return _PLACE_VALUES @ planes
