"""The kernel's own BLAKE3 against the library's, which defines the hash."""

from collections.abc import Iterator

import numpy as np
import pytest

from tests.codec.test_classes import update
from weightrelay.codec.chunk import (
    UNCHANGED,
    Capture,
    capture_chunks,
    checksum,
    decode_chains,
    encode_chunk,
    hash_chunks,
)
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES

BF16 = DTYPES["BF16"]
NOISE = np.random.default_rng(0).integers(0, 256, CHUNK_BYTES + 3, np.uint8).data[3:]


@pytest.fixture(params=Isa, ids=lambda isa: isa.name)
def isa(request: pytest.FixtureRequest) -> Iterator[None]:
    if use_isa(request.param) != request.param:
        pytest.skip("this processor lacks it")
    yield
    use_isa()


@pytest.mark.usefixtures("isa")
def test_every_shape_of_tree_hashes_as_in_the_library() -> None:
    around_leaves = (1024 * leaves + off for leaves in range(3, 1024) for off in (-1, 0, 65))
    chunks = [NOISE[:size] for size in (*range(2200), *around_leaves, CHUNK_BYTES)]
    assert hash_chunks(chunks) == list(map(hash_chunk, chunks))


@pytest.mark.usefixtures("isa")
def test_the_checksum_is_the_same_with_any_instructions() -> None:
    sums = [checksum(NOISE[:size]) for size in range(0, 5000, 37)]
    use_isa(Isa.PORTABLE)
    assert sums == [checksum(NOISE[:size]) for size in range(0, 5000, 37)]


@pytest.mark.usefixtures("isa")
@pytest.mark.parametrize("size", [1, 255, 1024, 1025, 16_384, 50_001, CHUNK_BYTES - 1, CHUNK_BYTES])
def test_a_capture_finds_the_same_in_its_one_pass(size: int) -> None:
    source, copy = NOISE[:size], memoryview(bytearray(size))
    [made] = capture_chunks([Capture(source, copy, source, checksum(source), DTYPES["U8"])])
    assert (copy, made) == (source, (UNCHANGED, hash_chunk(source), checksum(source)))


@pytest.mark.usefixtures("isa")
@pytest.mark.parametrize("count", [63, 4096, 4097, 16_384, 16_385, 100_001, CHUNK_BYTES // 2])
def test_coding_in_turns_with_the_hash_gives_the_same_as_each_alone(count: int) -> None:
    new, base = (memoryview(it) for it in update("BF16", count, 1e-5, seed=count))
    delta, keyframe = encode_chunk(new, base, BF16), encode_chunk(new, None, BF16)
    copy, summed = memoryview(bytearray(2 * count)), checksum(base)
    made = capture_chunks(Capture(new, copy, base, it, BF16) for it in (summed, summed ^ 1))
    assert made == [(coded, hash_chunk(new), checksum(new)) for coded in (delta, keyframe)]

    outs = [memoryview(bytearray(2 * count)) for _ in range(4)]
    hashes = decode_chains(
        [
            [(delta, base, outs[0], BF16)],
            [(UNCHANGED, base, outs[1], BF16), (delta, outs[1], outs[1], BF16)],
            [(keyframe, None, outs[2], BF16)],
            [(UNCHANGED, new, outs[3], BF16)],
        ]
    )
    assert (hashes, outs) == ([hash_chunk(new)] * 4, [new] * 4)


def test_a_chain_has_no_hash_if_any_link_fails() -> None:
    new, base = (memoryview(it) for it in update("BF16", 5000, 1e-5, seed=1))
    delta, out = encode_chunk(new, base, BF16), memoryview(bytearray(len(new)))
    good, bad = (delta, base, out, BF16), (delta[:-9], base, out, BF16)
    baseless = (UNCHANGED, None, out, BF16)
    hashes = decode_chains([[bad], [bad, good], [good, bad], [baseless], [good]])
    assert hashes == [None, None, None, None, hash_chunk(new)]


def test_more_than_a_chunk_is_refused() -> None:
    with pytest.raises(ValueError, match="1 MiB"):
        hash_chunks([memoryview(bytes(CHUNK_BYTES + 1))])
