import mmap
from itertools import combinations_with_replacement, product
from typing import Any

import numpy as np
import pytest

from weightrelay.codec.chunk import UNCHANGED, decode_chunk
from weightrelay.codec.tables import SHORT_CHECK_BYTES, Places, check_rows
from weightrelay.errors import Unavailable
from weightrelay.publisher.base import Base
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.ranks.ownership import make_plan
from weightrelay.publisher.tensors import Arrays
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk

ALL = slice(None)


def base_for(arrays: dict[str, Any]) -> tuple[Base, Places]:
    weights = Arrays(arrays)
    layout = make_plan([weights.holdings]).layout
    extents = Extents.whole(layout, range(layout.chunk_count))
    return Base(extents), weights.places(extents)


@pytest.mark.parametrize("rots", [False, True])
def test_a_base_that_has_rotted_is_not_coded_against(rots: bool) -> None:
    words = np.random.default_rng(0).standard_normal(5000, np.float32)
    base, source = base_for({"w": words})
    base.load(ALL, source)
    base.view(0)[77] ^= rots
    made = base.advance(ALL, source, delta=True)
    out = memoryview(bytearray(words.nbytes))
    decode_chunk(made.body, memoryview(words.tobytes()), out, DTYPES["F32"])
    assert (bytes(out), made.hashes.tobytes()) == (words.tobytes(), hash_chunk(words.tobytes()))
    assert (made.body == UNCHANGED) == (not rots)


@pytest.mark.parametrize("delta", [False, True])
def test_a_base_that_has_rotted_is_not_published_again(delta: bool) -> None:
    base, source = base_for({"w": np.arange(5000)})
    base.load(ALL, source)
    assert base.repeat(ALL, delta=delta).hashes.tobytes() == hash_chunk(np.arange(5000).tobytes())
    base.view(0)[77] ^= 1
    with pytest.raises(Unavailable, match="rotted"):
        base.repeat(ALL, delta=delta)


def test_a_new_layout_keeps_the_chunks_that_stay_and_frees_the_others() -> None:
    a, b, c, d = np.random.default_rng(0).integers(1, 256, (4, 100_001), np.uint8)
    old, source = base_for({"b": b, "c": c, "d": d})
    old.load(ALL, source)
    new, source = base_for({"a": a, "b": b, "d": d})
    new.inherit(old)
    assert new.advance(ALL, source, delta=True).changed_bytes.tolist() == [len(a), 0, 0]
    assert np.count_nonzero(old.view(1)) < 2 * mmap.PAGESIZE


@pytest.mark.parametrize("ceiling", [1, 1 << 63], ids=["zeros", "noise"])
def test_no_two_flips_of_the_same_bit_cancel_in_the_checksum(ceiling: int) -> None:
    def checksum(bits: memoryview) -> bytes:
        return check_rows(Places.whole([bits])).tobytes()[:SHORT_CHECK_BYTES]

    words = np.random.default_rng(0).integers(0, ceiling, 43 + 64, np.uint64)
    sums = [checksum(words.data)]
    for bit, pair in product(range(64), combinations_with_replacement(range(len(words)), 2)):
        flipped = words.copy()
        flipped[list(pair)] ^= np.uint64(1 << bit)
        sums.append(checksum(flipped.data))
    assert len(set(sums)) == len(sums)
