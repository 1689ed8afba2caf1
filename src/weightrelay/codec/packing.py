"""Zstandard for layouts and headers, such that a few bytes can't expand into very many."""

import struct

import zstandard

from weightrelay.errors import Corrupt

_FREE_BYTES = 1 << 20
_MAX_RATIO = 64
_SKIPPABLE = struct.Struct("<4sI")  # a frame that every decoder passes over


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
