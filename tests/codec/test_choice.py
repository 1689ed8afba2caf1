"""No update, however dense or odd, comes out more than 1% larger than with the baseline codec."""

import numpy as np
import pytest
from numpy.typing import NDArray

from benchmarks.alternatives.baseline import encode_baseline
from tests.codec.odd_updates import CHANGES, PLACES, WEIGHTS, odd_update
from weightrelay.codec.chunk import UNCHANGED, Coding, coding_of, decode_chunk, encode_chunk
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import CHUNK_BYTES

BF16 = DTYPES["BF16"]


def check(new: bytes, base: bytes, dtype: DType, case: object = None) -> None:
    coded = encode_chunk(memoryview(new), memoryview(base), dtype)
    baseline = encode_baseline(memoryview(new), memoryview(base), dtype)
    assert len(coded) <= 1.01 * len(baseline), (case, coding_of(coded), coding_of(baseline))
    out = memoryview(bytearray(len(new)))
    decode_chunk(coded, memoryview(base), out, dtype)
    assert out.tobytes() == new


@pytest.mark.parametrize("change", CHANGES)
def test_no_odd_update_of_a_whole_chunk_loses_to_the_baseline(change: str) -> None:
    rng = np.random.default_rng(list(change.encode()))
    for place in PLACES:
        for dtype, weights in (BF16, "normal"), (DTYPES["F16"], str(rng.choice(list(WEIGHTS)))):
            check(*odd_update(rng, dtype, CHUNK_BYTES, weights, change, place), dtype, place)


@pytest.mark.parametrize("name", DTYPES)
def test_no_odd_update_of_any_type_or_size_loses_to_the_baseline(name: str) -> None:
    rng = np.random.default_rng(list(name.encode()))
    for _ in range(120):
        weights, change, place = (str(rng.choice(list(o))) for o in (WEIGHTS, CHANGES, PLACES))
        case = (int(CHUNK_BYTES ** rng.random()), weights, change, place)
        check(*odd_update(rng, DTYPES[name], *case), DTYPES[name], case)


@pytest.mark.parametrize("period", [3, 9, 17, 33])
@pytest.mark.parametrize("width", [1, 256, 4096])
@pytest.mark.parametrize("inverted", [False, True])
def test_changes_in_step_with_a_sampler_do_not_mislead_it(
    period: int, width: int, inverted: bool
) -> None:
    rng, count = np.random.default_rng(period), CHUNK_BYTES // 2
    touched = (np.arange(count) // width % period == 0) != inverted
    for change in ("new weights", "a step of one", "noise"):
        new, base = odd_update(rng, BF16, CHUNK_BYTES, "normal", change, "everywhere")
        mixed = np.where(touched, np.frombuffer(new, "u2"), np.frombuffer(base, "u2"))
        check(mixed.tobytes(), base, BF16, change)


def sampled_words(count: int, stride: int) -> NDArray[np.bool_]:
    """As `take_sample` in planes.c picks them."""
    runs = np.arange(count // 256 // stride, dtype=np.uint32)
    mixed = (runs + 1) * np.uint32(0x9E3779B9)
    jitter = ((mixed ^ mixed >> 15) * np.uint32(0x85EBCA6B)).astype(np.int64) * stride >> 32
    return np.isin(np.arange(count) // 256, runs * stride + jitter)


@pytest.mark.parametrize("name", ["BF16", "F32", "U8"])
@pytest.mark.parametrize("change", ["training", "new weights", "zeroing", "a step of one"])
def test_changes_just_where_the_sampler_looks_or_does_not(name: str, change: str) -> None:
    dtype, rng = DTYPES[name], np.random.default_rng(1)
    pair = odd_update(rng, dtype, CHUNK_BYTES, "normal", change, "everywhere")
    new, base = (np.frombuffer(words, f"u{dtype.bits // 8}") for words in pair)
    seen = sampled_words(len(base), 16)
    for touched in (seen, ~seen):
        check(np.where(touched, new, base).tobytes(), base.tobytes(), dtype)


@pytest.mark.parametrize("name", DTYPES)
def test_an_unchanged_chunk_costs_nothing_however_small(name: str) -> None:
    for words in (bytes(8), bytes(40), bytes(range(8))):
        assert encode_chunk(memoryview(words), memoryview(words), DTYPES[name]) == UNCHANGED


@pytest.mark.parametrize("changed", [0.001, 0.03, 0.3, 0.8])
def test_ordinary_training_is_coded_by_class(changed: float) -> None:
    synth = Synth(4 * CHUNK_BYTES, changed, seed=1, precision=Precision.BF16)
    base = synth.data.copy()
    synth.step()
    for start in range(0, len(base), CHUNK_BYTES):
        new, old = (words[start : start + CHUNK_BYTES].data for words in (synth.data, base))
        assert coding_of(encode_chunk(new, old, BF16)) is Coding.BY_CLASS
