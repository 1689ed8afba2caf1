"""The coding by the base's exponent: every instruction set against the numpy reference."""

from collections.abc import Iterator

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.update_statistics import describe_step
from tests.codec import classes_reference
from weightrelay.codec import _kernel
from weightrelay.codec.chunk import Coding, coding_of, decode_chunk, encode_chunk
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.codec.planes import WIDTHS, scratch
from weightrelay.weights.dtypes import DTYPES

FLOATS = {"BF16": ml_dtypes.bfloat16, "F16": np.float16}
WHOLE_CHUNK = 1 << 19


def every_isa() -> Iterator[Isa]:
    try:
        yield from (isa for isa in Isa if use_isa(isa) is isa)
    finally:
        use_isa()


def update(name: str, count: int, rate: float, seed: int, wild: float = 0.0) -> tuple[bytes, bytes]:
    """A share `wild` of the words become any bit pattern at all."""
    rng = np.random.default_rng(seed)
    masters = rng.normal(0, 0.02, count)
    base = masters.astype(FLOATS[name]).view(np.uint16)
    new = (masters + rate * rng.standard_t(4, count)).astype(FLOATS[name]).view(np.uint16)
    for words in (new, base):
        chosen = rng.random(count) < wild
        words[chosen] = rng.integers(0, 1 << 16, chosen.sum())
    new[rng.integers(count)] ^= 0x8000
    return new.tobytes(), base.tobytes()


def assert_matches_the_reference(name: str, new: bytes, base: bytes) -> None:
    dtype = DTYPES[name]
    expected = classes_reference.encode(new, base, dtype.mantissa_bits)
    assert classes_reference.decode(expected, base, dtype.mantissa_bits) == new
    fits = len(expected) <= len(new)
    for _ in every_isa():
        coded = _kernel.encode_classes(
            WIDTHS[name], memoryview(new), memoryview(base), scratch.view
        )
        assert coded == (expected if fits else b"")
        if fits:
            out = memoryview(bytearray(b"." + base))[1:]  # in place, at an odd address
            decode_chunk(bytes([Coding.BY_CLASS]) + coded, out, out, dtype)
            assert out == new


@settings(max_examples=150)
@given(
    name=st.sampled_from(list(FLOATS)),
    count=st.integers(20, 300) | st.integers(300, 20_000),
    rate=st.sampled_from([0, 1e-7, 1e-6, 1e-5, 1e-4, 1e-3, 1e-2]),
    seed=st.integers(0, 1 << 32),
    wild=st.sampled_from([0, 0.002, 0.2]),
)
def test_the_kernel_gives_the_reference_s_bytes(
    name: str, count: int, rate: float, seed: int, wild: float
) -> None:
    new, base = update(name, count, rate, seed, wild)
    if new != base:
        assert_matches_the_reference(name, new, base)


@pytest.mark.parametrize(
    ("count", "rate"),
    [(WHOLE_CHUNK, 1e-9), (WHOLE_CHUNK, 1e-7), (WHOLE_CHUNK, 1e-6), (WHOLE_CHUNK - 77, 3e-4)],
)
def test_it_does_so_for_chunks_large_enough_to_be_sampled(count: int, rate: float) -> None:
    assert_matches_the_reference("BF16", *update("BF16", count, rate, seed=1, wild=0.0001))


@pytest.mark.parametrize("name", FLOATS)
def test_every_step_survives(name: str) -> None:
    new, base = (np.frombuffer(words, np.uint16) for words in update(name, 1 << 18, 0, seed=2))
    new = base + np.resize(np.arange(1 << 16, dtype=np.uint16), len(base)) * (base % 4 == 0)
    new[: 1 << 16] = base[: 1 << 16] + np.arange(1 << 16, dtype=np.uint16)
    assert_matches_the_reference(name, new.tobytes(), base.tobytes())


@pytest.mark.parametrize("rate", [1e-7, 1e-6, 1e-5, 3e-4])
def test_an_update_costs_close_to_its_entropy_given_the_exponent(rate: float) -> None:
    new, base = update("BF16", WHOLE_CHUNK, rate, seed=3)
    coded = encode_chunk(memoryview(new), memoryview(base), DTYPES["BF16"])
    before, after = (np.frombuffer(words, np.uint16) for words in (base, new))
    bits = (
        describe_step({"w": before}, {"w": after}).entropy_given_exponent * (before != after).sum()
    )
    assert coding_of(coded) is Coding.BY_CLASS
    assert 8 * len(coded) < 1.1 * bits
