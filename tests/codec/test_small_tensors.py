"""Each tensor is coded apart from the others, however small it is, so it can afford no tables."""

import ml_dtypes
import numpy as np
import pytest

from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES

TOO_MANY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="B17: each has its hash")


def coded_and_allowed(tensors: int, words: int, changed: float) -> tuple[list[bytes], float]:
    rng, size = np.random.default_rng(0), tensors * words
    old = rng.normal(0, 0.02, size).astype(ml_dtypes.bfloat16).view(np.uint16)
    new = old + ((rng.random(size) < changed) * rng.choice([-1, 1], size)).astype(np.uint16)
    counts = [np.bincount(plane) for plane in (old ^ new).view(np.uint8).reshape(-1, 2).T]
    entropy_bytes = -sum((it[it > 0] * np.log2(it[it > 0] / size)).sum() for it in counts) / 8
    pairs = zip(*(bits.view(np.uint8).reshape(tensors, -1) for bits in (new, old)), strict=True)
    coded = [encode_chunk(tensor.data, base.data, DTYPES["BF16"]) for tensor, base in pairs]
    return coded, 1.05 * entropy_bytes + 64_000


@pytest.mark.parametrize(
    ("tensors", "words", "changed"),
    [(8, 512_000, 0.03), (2000, 2048, 0.03), (20_000, 32, 0.63), (20_000, 512, 0.01)],
)
def test_a_delta_is_no_larger_than_its_xor_in_byte_planes(
    tensors: int, words: int, changed: float
) -> None:
    coded, allowed_bytes = coded_and_allowed(tensors, words, changed)
    assert sum(map(len, coded)) <= allowed_bytes


@pytest.mark.parametrize("tensors", [2000, pytest.param(8000, marks=TOO_MANY)])
def test_nor_are_its_pieces_with_their_hashes(tensors: int) -> None:
    coded, allowed_bytes = coded_and_allowed(tensors, 2048, 0.03)
    name, each = PieceName(Attempt(2, 1, 1), 0), 1000
    pieces = (
        encode_piece(name, first, coded[first : first + each], hashes=bytes(HASH_BYTES * each))
        for first in range(0, tensors, each)
    )
    assert sum(map(len, pieces)) <= allowed_bytes


def test_the_specification_s_example_of_a_sparse_chunk_is_what_the_encoder_makes() -> None:
    old = np.full(300, 0x3F80, np.uint16)
    new = old.copy()
    new[[2, 299]] = 0x3F81, 0x3F7F
    coded = encode_chunk(new.data.cast("B"), old.data.cast("B"), DTYPES["BF16"])
    assert coded.hex(" ") == "06 26 50 08 51 01"
