"""A slow decoder for chunks, written from docs/format.md, that shares no code with the package."""

from collections.abc import Callable, Iterator
from io import BytesIO

import numpy as np
from numpy.typing import NDArray

from tests.codec import classes_reference, keyframe_reference

WIDTHS = {
    "BF16": [1, 8, 7],
    "F16": [1, 5, 2, 8],
    "F32": [1, 8, 7, 8, 8],
    "C64": [1, 8, 7, 8, 8],
    "F64": [1, 3, 8, 4, 8, 8, 8, 8, 8, 8],
    **dict.fromkeys(["F8_E4M3", "F8_E4M3FNUZ"], (1, 4, 3)),
    **dict.fromkeys(["F8_E5M2", "F8_E5M2FNUZ"], (1, 5, 2)),
    **{f"{kind}{bits}": [8] * (bits // 8) for kind in "IU" for bits in (16, 32, 64)},
}

Integers = NDArray[np.uint64]


def decode(coded: bytes, base: bytes, size_bytes: int, dtype: str) -> bytes:
    if not coded:
        return base
    coding, body = coded[0], BytesIO(coded[1:])
    if coding == 1:
        return body.read()
    if coding == 4:
        return classes_reference.decode(body.read(), base, 15 - WIDTHS[dtype][1])
    widths = list(WIDTHS.get(dtype, [8]))
    word = np.dtype(f"<u{sum(widths) // 8}")
    if coding == 2:
        words = _words(body, size_bytes // word.itemsize, widths, keyframe=True)
    elif coding == 5:
        words = keyframe_reference.decode(body, size_bytes // 2)
    elif coding == 6:
        words = _sparse(body.read(), np.frombuffer(base, word).tolist())
    elif coding == 7:
        words = _by_band(body.read(), np.frombuffer(base, word))
    else:
        assert coding == 3
        change_count, gap_bytes = _integer(body, 4), _integer(body, 4)
        gaps = _stream(body, gap_bytes)
        marks = gaps != 255
        steps = _words(body, change_count, widths, keyframe=False)
        words = np.frombuffer(base, word).astype(np.uint64)
        words[np.cumsum(gaps + marks)[marks] - 1] += np.where(steps & 1, ~(steps >> 1), steps >> 1)
    assert not body.read()
    return words.astype(word).tobytes()


def _reader(coded: bytes) -> tuple[Iterator[int], Callable[..., int]]:
    bits = (byte >> bit & 1 for byte in coded for bit in range(8))

    def take(width: int, has_quotient: int = 0) -> int:
        quotient = 0
        while has_quotient and not next(bits):
            quotient += 1
        return (quotient << width) + sum(next(bits) << bit for bit in range(width))

    return bits, take


def _by_band(coded: bytes, base: Integers) -> Integers:
    bits, take = _reader(coded)
    ordinals = np.where(base < 128, base, base ^ 127).astype(int)
    for band in range(8):
        places, width, index = np.flatnonzero(base >> 4 & 7 == band), take(0, 1), -1
        if count := (1 << width) + take(width) - 1:
            gap_width, step_width, has_quotient = take(5), take(4), take(1)
        for _ in range(count):
            index += 1 + take(gap_width, 1)
            step = 1 + take(step_width, has_quotient)
            ordinals[places[index]] += ~(step >> 1) if step & 1 else step >> 1
    assert len(list(bits)) < 8
    ordinals %= 256
    return np.where(ordinals < 128, ordinals, ordinals ^ 127).astype(np.uint64)


def _sparse(coded: bytes, words: list[int]) -> Integers:
    bits, take = _reader(coded)
    gap_width, step_width, has_quotient = take(5), take(6), take(1)
    index = take(gap_width, 1)
    while index != len(words):
        step = 1 + take(step_width, has_quotient)
        words[index] = (words[index] + (~(step >> 1) if step & 1 else step >> 1)) % 2**64
        index += 1 + take(gap_width, 1)
    assert len(list(bits)) < 8
    return np.array(words, np.uint64)


def _words(body: BytesIO, count: int, widths: list[int], *, keyframe: bool) -> Integers:
    words = np.zeros(count, np.uint64)
    for width in widths:
        if width == 1:
            index = np.arange(count, dtype=np.uint64)
            plane = _stream(body, (count + 7) // 8)[index // 8] >> index % 8
        elif width == 7 and keyframe:
            eighth = count // 8
            packed = _stream(body, count - eighth)
            top_bits = packed[: 7 * eighth].reshape(7, eighth) >> 7
            plane = np.append(packed, sum(top_bits[bit] << bit for bit in range(7)))
        else:
            plane = _stream(body, count)
        words = words << width | plane % (1 << width)
    return words


def _stream(body: BytesIO, size: int) -> Integers:
    stored = body.read(_integer(body, 4))
    plain = (
        stored if len(stored) == size else _rans(BytesIO(stored), size) if stored else bytes(size)
    )
    return np.frombuffer(plain, np.uint8).astype(np.uint64)


def _rans(coded: BytesIO, size: int) -> bytes:
    present, slots = _integer(coded, 32), []
    for symbol in (symbol for symbol in range(256) if present >> symbol & 1):
        first = _integer(coded, 1)
        frequency = 1 + (first if first < 128 else (first - 128) * 256 + _integer(coded, 1))
        slots += [(symbol, frequency, offset) for offset in range(frequency)]
    assert len(slots) == 4096
    states, plain = [_integer(coded, 4) for _ in range(8)], bytearray()
    for index in range(size):
        state = states[index % 8]
        symbol, frequency, offset = slots[state % 4096]
        state = frequency * (state // 4096) + offset
        states[index % 8] = state if state >= 1 << 15 else state << 16 | _integer(coded, 2)
        plain.append(symbol)
    assert states == [1 << 15] * 8 and not coded.read()
    return bytes(plain)


def _integer(source: BytesIO, size_bytes: int) -> int:
    return int.from_bytes(source.read(size_bytes), "little")
