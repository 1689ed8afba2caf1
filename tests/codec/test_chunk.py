import random
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.codec import reference
from weightrelay.codec.chunk import (
    UNCHANGED,
    Coding,
    coding_of,
    decode_chunk,
    encode_chunk,
)
from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import CHUNK_BYTES

BF16 = DTYPES["BF16"]
every_dtype = pytest.mark.parametrize("dtype", DTYPES.values(), ids=list(DTYPES))


def round_trip(new: bytes, base: bytes | None, dtype: DType) -> bytes:
    """Decodes both beside the base and over it, at an odd address between guards."""
    before = None if base is None else memoryview(base)
    coded = encode_chunk(memoryview(new), before, dtype)
    assert len(coded) <= len(new) + 16
    memory = bytearray(b"<" + b"\xaa" * len(new) + b">")
    out = memoryview(memory)[1:-1]
    decode_chunk(coded, before, out, dtype)
    assert memory == b"<" + new + b">"
    if base is not None:
        out[:] = base
        decode_chunk(coded, out, out, dtype)
        assert memory == b"<" + new + b">"
    return coded


def uneven_pair(size_bytes: int, share: float, skew: float, seed: int) -> tuple[bytes, bytes]:
    rng = np.random.default_rng(seed)
    odds = rng.dirichlet(np.full(256, skew))
    base, other = rng.choice(256, (2, size_bytes), p=odds).astype(np.uint8)
    return np.where(rng.random(size_bytes) < share, other, base).tobytes(), base.tobytes()


def trained_pair(rate: float, count: int = CHUNK_BYTES // 2) -> tuple[bytes, bytes]:
    rng = np.random.default_rng(1)
    masters = rng.normal(0, 0.02, count)
    moved = masters + rng.normal(0, rate, count)
    return moved.astype(ml_dtypes.bfloat16).tobytes(), masters.astype(ml_dtypes.bfloat16).tobytes()


@pytest.mark.parametrize("name", [name for name, dtype in DTYPES.items() if dtype.bits <= 16])
def test_every_bit_pattern_and_every_step_survives(name: str) -> None:
    word = np.uint16 if DTYPES[name].bits == 16 else np.uint8
    patterns = np.arange(1 << 16).astype(word)  # Too many to be coded as sparse.
    # The padding keeps the encoder from giving up and copying the bytes.
    new = np.concatenate([patterns, np.zeros(7 * len(patterns), word)])
    assert coding_of(round_trip(new.tobytes(), None, DTYPES[name])) is Coding.PLANES
    for base in (np.zeros_like(new), np.roll(new, 1), np.roll(new, len(patterns) // 2)):
        assert coding_of(round_trip(new.tobytes(), base.tobytes(), DTYPES[name])) is Coding.STEPS


@pytest.mark.parametrize("name", ["F32", "F64"])
def test_wide_floats_keep_nan_payloads_signed_zeros_and_denormals(name: str) -> None:
    dtype = DTYPES[name]
    sign, infinity = 1 << dtype.bits - 1, (1 << dtype.exponent_bits) - 1 << dtype.mantissa_bits
    magnitudes = [0, 1, infinity - 1, infinity, infinity + 1, infinity + 0xBEEF, sign - 1]
    values = np.array(magnitudes + [sign | m for m in magnitudes], f"u{dtype.bits // 8}")
    new, base = (np.pad(grid.ravel(), 1000).tobytes() for grid in np.meshgrid(values, values))
    assert coding_of(round_trip(new, None, dtype)) is Coding.PLANES
    assert coding_of(round_trip(new, base, dtype)) is Coding.STEPS


@every_dtype
@settings(max_examples=40)
@given(
    count=st.integers(0, 40) | st.integers(200, 3000),
    share=st.sampled_from([0, 0.0005, 0.03, 0.5, 1]),
    skew=st.sampled_from([0.001, 0.02, 1, 100]),
    seed=st.integers(0, 1 << 32),
)
def test_any_chunk_decodes_here_and_by_the_specification(
    dtype: DType, count: int, share: float, skew: float, seed: int
) -> None:
    new, base = uneven_pair(count * max(1, dtype.bits // 8), share, skew, seed)
    for before in (None, base):
        assert reference.decode(round_trip(new, before, dtype), base, len(new), dtype.name) == new


@every_dtype
def test_a_whole_chunk_of_noise_does_not_grow(dtype: DType) -> None:
    rng = np.random.default_rng(2)
    round_trip(rng.bytes(CHUNK_BYTES), rng.bytes(CHUNK_BYTES), dtype)


@pytest.mark.parametrize("position", [0, 63, 64, 254, 255, 256, 510, CHUNK_BYTES - 1])
def test_one_change_anywhere_is_cheap(position: int) -> None:
    new = bytearray(CHUNK_BYTES)
    new[position] = 1
    assert len(round_trip(bytes(new), bytes(CHUNK_BYTES), DTYPES["U8"])) < 100


def test_an_unchanged_chunk_costs_nothing() -> None:
    new, _ = trained_pair(0)
    assert round_trip(new, new, BF16) == UNCHANGED


@pytest.mark.parametrize("rate", [1e-6, 3e-5, 3e-4])
def test_an_update_costs_close_to_the_entropy_of_its_differences(rate: float) -> None:
    new, base = trained_pair(rate)
    differences = np.frombuffer(new, np.uint16) - np.frombuffer(base, np.uint16)
    _, counts = np.unique(differences, return_counts=True)
    entropy_bytes = -(counts * np.log2(counts / len(differences))).sum() / 8
    assert len(round_trip(new, base, BF16)) < 1.1 * entropy_bytes


def test_a_keyframe_is_two_thirds_of_raw_and_an_unrelated_base_is_not_used() -> None:
    new, _ = trained_pair(0)
    keyframe = round_trip(new, None, BF16)
    assert len(keyframe) < 0.67 * len(new)
    assert round_trip(new, np.random.default_rng(3).bytes(len(new)), BF16) == keyframe


def test_threads_do_not_disturb_each_other() -> None:
    pairs = [trained_pair(1e-6 * 2**index, 100_000) for index in range(8)]
    alone = [round_trip(new, base, BF16) for new, base in pairs]
    with ThreadPoolExecutor(8) as pool:
        together = list(pool.map(lambda pair: round_trip(pair[0], pair[1], BF16), pairs * 10))
    assert together == alone * 10


@pytest.mark.parametrize("base", [None, memoryview(bytes(2))])
def test_a_delta_without_its_base_is_refused(base: memoryview | None) -> None:
    for coded in (UNCHANGED, round_trip(*trained_pair(1e-5, 1000), BF16)):
        with pytest.raises(Corrupt, match="base"):
            decode_chunk(coded, base, memoryview(bytearray(2000)), BF16)


def test_an_unknown_coding_asks_for_an_upgrade() -> None:
    with pytest.raises(Corrupt, match="upgrade"):
        decode_chunk(b"\x7f", None, memoryview(bytearray(2)), BF16)


def test_a_change_beyond_the_end_is_refused() -> None:
    coded = round_trip(bytes(999) + b"\1", bytes(1000), DTYPES["U8"])
    out = memoryview(bytearray(999))
    with pytest.raises(Corrupt):
        decode_chunk(coded, out, out, DTYPES["U8"])


def is_refused(coded: bytes, base: bytes, dtype: DType) -> bool:
    """Fails if the decoder writes out of bounds, or writes and then refuses."""
    memory = bytearray(b"<" + base + b">")
    out = memoryview(memory)[1:-1]
    try:
        # A copy with no slack after it, for a sanitizer's sake.
        decode_chunk(np.frombuffer(coded, np.uint8).copy().data, out, out, dtype)
    except Corrupt:
        assert memory == b"<" + base + b">"
        return True
    assert memory[:1] + memory[-1:] == b"<>"
    return False


@every_dtype
def test_damage_raises_only_corrupt_and_leaves_the_output_alone(dtype: DType) -> None:
    new, base = uneven_pair(2000, 0.2, 0.02, seed=4)
    rng = random.Random(5)
    for coded in (round_trip(new, None, dtype), round_trip(new, base, dtype), b"\1" + new):
        assert all(is_refused(coded[:size], base, dtype) for size in range(1, len(coded)))
        assert is_refused(coded + b"\0", base, dtype)
        for position in range(len(coded)):
            damaged = bytearray(coded)
            damaged[position] = rng.choice([0, 0xFF, 0x80, rng.randrange(256)])
            is_refused(bytes(damaged), base, dtype)


@given(st.integers(0, 4), st.lists(st.integers(0, 70) | st.integers(0, 2**32 - 1)), st.binary())
def test_made_up_sizes_raise_only_corrupt(coding: int, sizes: list[int], rest: bytes) -> None:
    is_refused(bytes([coding]) + np.array(sizes, "<u4").tobytes() + rest, bytes(128), BF16)
