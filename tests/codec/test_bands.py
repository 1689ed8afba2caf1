"""8-bit floats, coded by the base's exponents."""

from typing import Any

import ml_dtypes
import numpy as np
import pytest
import zstandard

from tests.codec import reference
from tests.codec.test_classes import every_isa
from tests.publisher.fp8_reference import quantize
from weightrelay.codec import _kernel
from weightrelay.codec.chunk import Coding, coding_of, decode_chunk, encode_chunk
from weightrelay.codec.planes import WIDTHS, scratch
from weightrelay.codec.tables import Places, capture_rows, check_rows, decode_rows
from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES

FP8 = DTYPES["F8_E4M3"]
MOST_CHANGES = 1 << 18


def update(rate: float, size_bytes: int = CHUNK_BYTES) -> tuple[bytes, bytes]:
    """Masters take a step, and are rounded to BF16 and then quantised."""
    rng = np.random.default_rng(size_bytes)
    masters = rng.normal(0, 0.02, (-(-size_bytes // 1024), 1024))
    steps = (masters + rate * rng.standard_t(4, masters.shape), masters)
    new, base = (quantize(it.astype(ml_dtypes.bfloat16))[0].tobytes()[:size_bytes] for it in steps)
    return new, base


def by_band(new: Any, base: Any) -> bytes:
    """Whatever it costs. Every kernel must make the same, and get `new` back."""
    views, made = (memoryview(new), memoryview(base)), set()
    for _ in every_isa():
        made.add(coded := b"\7" + _kernel.encode_classes(WIDTHS[FP8.name], *views, scratch.view))
        out = memoryview(bytearray(b"." + views[1]))[1:]  # in place, at an odd address
        decode_chunk(coded, out, out, FP8)
        assert out.tobytes() == views[0].tobytes()
    assert len(made) == 1
    return coded


@pytest.mark.parametrize("size_bytes", [1, 63, 64, 257, 4097, 30_001])
@pytest.mark.parametrize("rate", [1e-6, 1e-4, 1.0])
def test_every_kernel_writes_what_the_specification_says(size_bytes: int, rate: float) -> None:
    new, base = update(rate, size_bytes)
    assert reference.decode(by_band(new, base), base, size_bytes, FP8.name) == new


def test_every_bit_pattern_can_become_every_other() -> None:
    new, base = (it.tobytes() for it in np.indices((256, 256), np.uint8))
    assert reference.decode(by_band(new, base), base, len(new), FP8.name) == new


def test_the_specification_s_example_is_what_is_written() -> None:
    assert by_band(b"\x70\x80\x72\x70", b"\x70\x00\x72\x71").hex(" ") == "07 02 e0 2f 01 0a"


@pytest.mark.parametrize("rate", [3e-8, 3e-7, 1e-6, 3e-6, 3e-5])
def test_a_step_is_far_smaller_than_by_xor_and_zstd(rate: float) -> None:
    new, base = (memoryview(it) for it in update(rate))
    coded = encode_chunk(new, base, FP8)
    assert coding_of(coded) is Coding.BY_BAND
    assert 1.8 * len(coded) < len(zstandard.compress(np.bitwise_xor(new, base).data, 1))


def test_too_many_changes_for_the_lists_get_another_coding_in_both_passes() -> None:
    base, dtypes = np.frombuffer(update(0)[1], np.uint8), [list(DTYPES).index(FP8.name)]
    smallest = np.argsort(base & 0x7F, kind="stable")
    for count in (MOST_CHANGES, MOST_CHANGES + 1):
        new, kept, out = base.copy(), Places.whole([base.copy()]), np.zeros_like(base)
        new[smallest[:count]] += 1
        coded = capture_rows(Places.whole([new]), kept, dtypes, check_rows(kept)[:, :8].copy()).body
        assert (coding_of(coded) is Coding.BY_BAND) == (count == MOST_CHANGES)
        decode_rows([Places.whole([coded])], Places.whole([base]), Places.whole([out]), dtypes)
        assert np.array_equal(out, new)


def test_a_coding_that_is_cut_or_padded_or_of_another_base_is_refused() -> None:
    new, base = update(1e-4, 1000)
    coded = by_band(new, base)
    cases = [(coded[:size], base, FP8) for size in range(1, len(coded))]
    cases += [(coded + b"\0", base, FP8), (coded, bytes(1000), FP8), (coded, base, DTYPES["U8"])]
    for wrong, old, dtype in cases:
        out = memoryview(bytearray(old))
        with pytest.raises(Corrupt):
            decode_chunk(wrong, out, out, dtype)
        assert out == old
