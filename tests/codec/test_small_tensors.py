"""Chunks with few changes share their tables, in a piece's pool."""

import asyncio
import struct
import tracemalloc
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from unittest.mock import AsyncMock

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from safetensors.numpy import save_file

from tests.codec import reference
from tests.codec.test_chunk import trained_pair, uneven_pair
from weightrelay.codec import envelope
from weightrelay.codec.chunk import UNCHANGED, decode_chunk, draft_chunk, encode_chunk, split_draft
from weightrelay.codec.piece import (
    Attempt,
    PieceName,
    decode_piece,
    encode_piece,
    join_slices,
    piece_named_by,
    plan_delta_pieces,
)
from weightrelay.codec.pool import MAX_PLAIN_BYTES, Pool, encode_pool
from weightrelay.errors import Corrupt
from weightrelay.publisher.packer import Packer
from weightrelay.storage.deltafile import DeltaFile, diff, patch
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

BF16, NAME = DTYPES["BF16"], PieceName(Attempt(1, 1, 1), 0)


def pieces_of(drafts: Sequence[bytes], words: int) -> list[bytes]:
    """What a trainer stores for so many BF16 tensors, each of one chunk."""
    layout = Layout([Tensor(f"{index:06}", BF16, (words,)) for index in range(len(drafts))])

    async def store() -> None:
        packer = Packer(stores, envelope.unsigned, NAME.attempt, layout, width=1)
        for number, chunks in enumerate(plan_delta_pieces(layout)):
            await packer.put_range(number, {index: drafts[index] for index in chunks})

    stores = AsyncMock()
    asyncio.run(store())
    return [call.args[1] for call in stores.put.call_args_list]


def draft(new: bytes, base: bytes, dtype: DType = BF16) -> bytes:
    return draft_chunk(memoryview(new), memoryview(base), dtype)


def decoded(coded: memoryview, base: bytes, dtype: DType = BF16) -> bytes:
    out = memoryview(bytearray(base))
    decode_chunk(coded, out, out, dtype)
    return bytes(out)


@pytest.mark.parametrize(
    ("tensors", "words", "share"),
    [
        (8, 512_000, 0.03),
        (2000, 2048, 0.03),
        (20_000, 2048, 0.03),
        (20_000, 32, 1),
        (20_000, 2048, 0),
        (1000, 524_288, 0.0002),
        (2000, 16_384, 0.03),
        (400, 524_288, 0.002),
    ],
)
def test_a_delta_is_no_larger_than_its_xor_in_byte_planes(
    tensors: int, words: int, share: float
) -> None:
    rng = np.random.default_rng(0)
    old = rng.normal(0, 0.02, words).astype(ml_dtypes.bfloat16).view(np.uint16)
    places = rng.integers(0, words, (tensors, int(words * share)))
    moves = rng.choice([-1, 1], places.shape).astype(np.uint16)

    def new(index: int) -> bytes:
        bits = old.copy()
        bits[places[index]] += moves[index]
        return bits.tobytes()

    base, drafts, xors = old.tobytes(), [], []
    for index in range(tensors):
        drafts.append(draft(bits := new(index), base))
        xors.append((np.frombuffer(bits, np.uint16) ^ old)[np.unique(places[index])])
    size, entropy_bytes = tensors * words, 0.0
    for plane in np.concatenate(xors).view(np.uint8).reshape(-1, 2).T:
        counts = np.bincount(plane, minlength=1)
        counts[0] += size - len(plane)
        entropy_bytes -= (counts[counts > 0] * np.log2(counts[counts > 0] / size)).sum() / 8

    pieces = pieces_of(drafts, words)
    assert sum(map(len, pieces)) <= 1.05 * entropy_bytes + 64_000
    opened = (decode_piece(data).opened() for data in pieces)
    chunks = {i: it.chunk(i) for it in opened for i in it.span}
    assert all(decoded(chunks[index], base) == new(index) for index in range(tensors))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B17: each piece has its framing")
def test_a_large_model_that_does_not_change_costs_64_kb_at_most() -> None:
    assert sum(map(len, pieces_of([UNCHANGED] * 16_384, CHUNK_BYTES // 2))) <= 64_000


@settings(max_examples=15)
@pytest.mark.parametrize("name", DTYPES)
@given(other=st.sampled_from(list(DTYPES)), seed=st.integers(0, 1 << 32))
def test_any_pool_opens_here_and_by_the_specification(name: str, other: str, seed: int) -> None:
    rng, cases = np.random.default_rng(seed), []
    for dtype in [DTYPES[name], DTYPES[other]] * 6:
        size_bytes = int(3000 ** rng.random()) * max(1, dtype.bits // 8)
        share, skew = rng.choice([0, 0.002, 0.03, 0.5, 1]), rng.choice([0.001, 1, 100])
        cases.append((*uneven_pair(size_bytes, share, skew, int(rng.integers(1 << 32))), dtype))
    coded, steps = zip(*(split_draft(draft(*case)) for case in cases), strict=True)
    pool = encode_pool(coded, steps)
    opened = Pool(memoryview(pool), len(cases)).open()
    assert list(map(bytes, opened)) == reference.open_pool(pool, len(cases))
    for (new, base, dtype), alone, plain, chunk in zip(cases, coded, steps, opened, strict=True):
        assert alone == encode_chunk(memoryview(new), memoryview(base), dtype)
        assert chunk == (plain or alone) and decoded(chunk, base, dtype) == new
        assert reference.decode(bytes(chunk), base, len(new), dtype.name) == new


def test_chunks_that_find_the_pool_full_keep_their_own_coding() -> None:
    coded, steps = split_draft(draft(bytes(CHUNK_BYTES - 1) + b"\1", bytes(CHUNK_BYTES)))
    fitting = MAX_PLAIN_BYTES // len(steps)
    data = encode_piece(NAME, 0, [coded] * 4096, steps=[steps] * 4096)
    assert list(decode_piece(data).opened().coded) == [steps] * fitting + [coded] * (4096 - fitting)


def test_a_usual_piece_is_not_pooled() -> None:
    pairs = [trained_pair(3e-6)] * 8 + [trained_pair(3e-6, 2048)] * 8
    coded, steps = zip(*(split_draft(draft(*pair)) for pair in pairs), strict=True)
    assert list(map(bool, steps)) == [False] * 8 + [True] * 8
    assert encode_piece(NAME, 0, coded, steps=steps) == encode_piece(NAME, 0, coded)


def test_slices_beside_chunks_with_few_changes_still_join() -> None:
    base, noise = bytes(CHUNK_BYTES), np.random.default_rng(0).bytes(CHUNK_BYTES)
    news = [b"\1" + base[1:], noise, base, base[1:] + b"\1"]
    pieces = list(map(decode_piece, pieces_of([draft(it, base) for it in news], len(base) // 2)))
    pieces.sort(key=lambda piece: piece.name.index)
    runs = {it.slices: [other for other in pieces if other.slices == it.slices] for it in pieces}
    assert max(map(len, runs)) > 1
    assert [
        decoded(it, base) for run in runs.values() for it in join_slices(run).opened().coded
    ] == news


def test_a_piece_keeps_nothing_of_its_opened_pool() -> None:
    """A worker's cache counts a piece by its size on the wire, here a hundredth of its steps."""
    base = np.full(4096, 0x3C00, np.uint16)
    new, old = (it.view(np.uint8).data for it in (base + 1, base))
    coded, steps = split_draft(draft_chunk(new, old, DTYPES["BF16"]))
    piece = decode_piece(data := encode_piece(NAME, 0, [coded] * 400, steps=[steps] * 400))
    assert piece.pool and piece.pool.opened_bytes > 100 * len(data)
    piece.opened()  # This thread's scratch memory is made once.
    piece = decode_piece(data)
    tracemalloc.start()
    try:
        opened = piece.opened()
        assert piece.pool and tracemalloc.get_traced_memory()[0] < 1.1 * piece.pool.opened_bytes
        del opened
        assert tracemalloc.get_traced_memory()[0] < 100_000
    finally:
        tracemalloc.stop()


def test_a_pool_is_not_opened_until_a_chunk_is_wanted_and_never_if_nothing_could_vouch() -> None:
    data = encode_piece(NAME, 0, [UNCHANGED] * 4096, steps=[b""] * 4096)
    assert data.startswith(b"WRP2") and piece_named_by(data[:64]) == NAME
    body = data[: -envelope.TRAILER_BYTES]
    piece = decode_piece(envelope.seal([body, b"left over"]))
    with pytest.raises(Corrupt, match="malformed pool"):
        piece.opened()
    compacted = body[:32] + b"\1" + body[33:]
    too_large = body[:41] + struct.pack("<I", MAX_PLAIN_BYTES + 1) + body[45:]
    for refused in compacted, too_large:
        with pytest.raises(Corrupt, match="malformed"):
            decode_piece(envelope.seal([refused]))


def test_a_delta_file_of_small_tensors_is_pooled_and_applies(tmp_path: Path) -> None:
    old = np.random.default_rng(0).integers(0, 1 << 16, (300, 500), np.uint16)
    new = old + (np.random.default_rng(1).random(old.shape) < 0.03)
    base, wanted, delta, made = (tmp_path / name for name in ("base", "new", "delta", "made"))
    for path, rows in (base, old), (wanted, new):
        save_file({f"{index:03}": row for index, row in enumerate(rows)}, path)
    diff(base, wanted, delta)
    with closing(DeltaFile(delta)) as file:
        assert bytes(file.piece(0).sealed.body[:4]) == b"WRP2"
    patch(base, delta, made)
    assert made.read_bytes() == wanted.read_bytes()
