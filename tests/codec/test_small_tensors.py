"""Each tensor is coded apart from the others, however small it is."""

import ml_dtypes
import numpy as np
import pytest

from weightrelay.codec.chunk import encode_chunk
from weightrelay.weights.dtypes import DTYPES

TOO_SMALL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="B17: each has its tables")


@pytest.mark.parametrize("tensors", [8, pytest.param(2000, marks=TOO_SMALL)])
def test_a_delta_is_no_larger_than_its_xor_in_byte_planes(tensors: int) -> None:
    rng, size = np.random.default_rng(0), 2000 * 2048
    old = rng.normal(0, 0.02, size).astype(ml_dtypes.bfloat16).view(np.uint16)
    new = old + ((rng.random(size) < 0.03) * rng.choice([-1, 1], size)).astype(np.uint16)
    counts = [np.bincount(plane) for plane in (old ^ new).view(np.uint8).reshape(-1, 2).T]
    entropy_bytes = -sum((it[it > 0] * np.log2(it[it > 0] / size)).sum() for it in counts) / 8
    pairs = zip(*(bits.view(np.uint8).reshape(tensors, -1) for bits in (new, old)), strict=True)
    coded = (encode_chunk(tensor.data, base.data, DTYPES["BF16"]) for tensor, base in pairs)
    assert sum(map(len, coded)) <= 1.05 * entropy_bytes + 64_000
