"""Builds the records of kernel/records.h with numpy, and their seals by kernel/digests.h."""

import struct

import numpy as np

_MOST_BYTES, _BLOCK_BYTES, _STRIPE_BYTES = 1 << 20, 4096, 128


def _split_mix(size_bytes: int) -> bytes:
    z = np.arange(1, size_bytes // 8 + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ z >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> 27) * np.uint64(0x94D049BB133111EB)
    return (z ^ z >> 31).tobytes()


_WORDS_BYTES = _BLOCK_BYTES + 3 * _STRIPE_BYTES
_KEY = _split_mix(_WORDS_BYTES + 16 * (4 * _MOST_BYTES // _BLOCK_BYTES + 2))
_FACTORS = [
    int.from_bytes(_KEY[at : at + 16], "little") for at in range(_WORDS_BYTES, len(_KEY), 16)
]


def _check(data: bytes) -> bytes:
    halves = [factor * (len(data) + 1) for factor in _FACTORS[-2:]]
    padded = data + bytes(-len(data) % _STRIPE_BYTES)
    for number, start in enumerate(range(0, len(padded), _BLOCK_BYTES)):
        words = np.frombuffer(padded[start : start + _BLOCK_BYTES], np.uint32)
        for turn in range(4):
            keyed = words + np.frombuffer(_KEY, np.uint32, len(words), turn * _STRIPE_BYTES)
            total = keyed.astype(np.uint64).reshape(-1, 2, 16).prod(axis=1).sum()
            halves[turn // 2] += _FACTORS[4 * number + turn] * int(total)
    return struct.pack("<QQ", *((half >> 64) % (1 << 64) for half in halves))


def sealed(body: bytes) -> bytes:
    """Returns the record that has `body` after its seal."""
    seal = bytes(16)
    for start in range(0, len(body), _MOST_BYTES):
        seal = _check(seal + _check(body[start : start + _MOST_BYTES]))
    return seal + body


def record_of(new: bytes, base: bytes, element_bytes: int, label: int) -> bytes:
    before, after = (np.frombuffer(it, f"u{element_bytes}") for it in (base, new))
    positions = np.flatnonzero(before != after)
    long_gaps, rests = np.divmod(np.diff(positions, prepend=-1) - 1, 255)
    gaps = np.full(len(positions) + long_gaps.sum(), 255, np.uint8)
    gaps[np.cumsum(long_gaps + 1) - 1] = rests
    parts = (it.tobytes() for it in (before[positions], after[positions], gaps))
    return sealed(struct.pack("<QII", label, len(positions), len(gaps)) + b"".join(parts))
