from itertools import combinations_with_replacement, product

import numpy as np
import pytest

from weightrelay.codec.chunk import UNCHANGED, checksum, decode_chunk, split_draft
from weightrelay.publisher.base import Base
from weightrelay.publisher.ranks.ownership import make_plan
from weightrelay.publisher.tensors import Arrays
from weightrelay.weights.hashing import hash_chunk


@pytest.mark.parametrize("rots", [False, True])
def test_a_base_that_has_rotted_is_not_coded_against(rots: bool) -> None:
    words = np.random.default_rng(0).standard_normal(5000, np.float32)
    weights, base, head_hash = Arrays({"w": words}), Base(), hash_chunk(words.tobytes())
    [chunk] = make_plan([weights.holdings]).layout.chunks
    slot = base.open_slot(chunk)
    slot.out[:] = words.tobytes()
    base.close_slot(slot, head_hash)
    slot.out[77] ^= rots
    [draft], [new_hash] = base.advance(weights, [chunk], delta=True)
    coded, _ = split_draft(draft)
    out = memoryview(bytearray(words.nbytes))
    decode_chunk(coded, memoryview(words.tobytes()), out, chunk.tensor.dtype)
    assert (bytes(out), new_hash, coded == UNCHANGED) == (words.tobytes(), head_hash, not rots)


@pytest.mark.parametrize("ceiling", [1, 1 << 63], ids=["zeros", "noise"])
def test_no_two_flips_of_the_same_bit_cancel_in_the_checksum(ceiling: int) -> None:
    words = np.random.default_rng(0).integers(0, ceiling, 43 + 64, np.uint64)
    sums = [checksum(words.data)]
    for bit, pair in product(range(64), combinations_with_replacement(range(len(words)), 2)):
        flipped = words.copy()
        flipped[list(pair)] ^= np.uint64(1 << bit)
        sums.append(checksum(flipped.data))
    assert len(set(sums)) == len(sums)
