"""A delta's pieces are cut by their coded size, and its manifest says how."""

from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from weightrelay.codec import envelope
from weightrelay.codec.piece import (
    MAX_PIECE_BYTES,
    MAX_PIECES,
    MAX_SPAN_BYTES,
    MAX_SPAN_CHUNKS,
    PIECES_PER_RANGE,
    Attempt,
    PieceName,
    cut_range,
    encode_piece,
)
from weightrelay.errors import Corrupt
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

ATTEMPT = Attempt(1, 1, 1)
LARGE = Layout([Tensor("a", DTYPES["U8"], (16_384, CHUNK_BYTES))])  # Its ranges have 128 chunks.
SMALL = Layout([Tensor("a", DTYPES["U8"], (6, CHUNK_BYTES))])
CUT_BYTES = int(0.025 * 128 * CHUNK_BYTES)
USUAL, DENSE = CHUNK_BYTES // 50, CHUNK_BYTES + 1  # one chunk's coded size


def lengths(sizes_bytes: list[int]) -> list[int]:
    return list(map(len, cut_range(LARGE, 0, 0, sizes_bytes).values()))


@pytest.mark.parametrize("size_bytes", [0, USUAL])
def test_a_usual_range_is_one_piece(size_bytes: int) -> None:
    assert cut_range(LARGE, 3, 384, [size_bytes] * 128) == {48: range(384, 512)}


def test_a_range_that_is_a_little_too_large_is_halved() -> None:
    assert lengths([CUT_BYTES // 120] * 128) == [64, 64]


def test_a_dense_range_uses_all_of_its_indexes() -> None:
    assert lengths([DENSE] * 128) == [8] * PIECES_PER_RANGE


def test_a_dense_chunk_of_a_small_model_travels_alone() -> None:
    pieces = cut_range(SMALL, 1, 2, [0, DENSE, 0, DENSE])
    assert pieces == {16: range(2, 5), 17: range(5, 6)}


RUNS = st.tuples(st.sampled_from([0, USUAL, DENSE]) | st.integers(0, DENSE), st.integers(1, 64))


@given(st.lists(RUNS, min_size=1))
def test_however_changes_are_spread_no_piece_is_large(runs: list[tuple[int, int]]) -> None:
    sizes = [size_bytes for size_bytes, count in runs for _ in range(count)][:128]
    pieces = cut_range(LARGE, 2, 0, sizes)
    assert list(pieces) == list(range(32, 32 + len(pieces))) and len(pieces) <= PIECES_PER_RANGE
    assert all(pieces.values())
    assert [chunk for chunks in pieces.values() for chunk in chunks] == list(range(len(sizes)))
    largest_bytes = max(sum(sizes[it.start : it.stop]) for it in pieces.values())
    assert largest_bytes <= max(CUT_BYTES, sum(sizes) / PIECES_PER_RANGE + max(sizes))


def test_a_span_that_does_not_shrink_fits_in_a_piece() -> None:
    coded = [bytes(MAX_SPAN_BYTES // MAX_SPAN_CHUNKS + 1)] * MAX_SPAN_CHUNKS
    assert len(encode_piece(PieceName(ATTEMPT, 0), 0, coded)) <= MAX_PIECE_BYTES


@pytest.mark.parametrize("nodes", [2, 3, 4])
@pytest.mark.parametrize("parts", [1, 2, PIECES_PER_RANGE])
def test_pieces_are_dealt_evenly_among_nodes(nodes: int, parts: int) -> None:
    indexes = [number * PIECES_PER_RANGE + part for number in range(12) for part in range(parts)]
    shares = Counter(PieceName(ATTEMPT, index).turn % nodes for index in indexes)
    assert list(shares.values()) == [len(indexes) // nodes] * nodes


def manifest_with(*indexes: int) -> Manifest:
    pieces = [PieceInfo(index, 2, 100 + index, b"") for index in indexes]
    return Manifest.make(ATTEMPT, None, SMALL, bytes(6 * HASH_BYTES), pieces, {})


def test_pieces_are_found_by_their_indexes() -> None:
    step = Step(manifest_with(0, 1, 16))
    assert step.piece_chunks == {0: range(2), 1: range(2, 4), 16: range(4, 6)}
    assert [step.piece_of(chunk) for chunk in range(6)] == [0, 0, 1, 1, 16, 16]
    assert [name.leaf for name in step.pieces()] == ["p0", "p1", "p16"]
    assert step.size_bytes(16) == 116
    folded = Step(step.manifest, folded=True)
    assert list(folded.piece_chunks) == list(map(folded.piece_of, range(6))) == list(range(6))


@pytest.mark.parametrize("indexes", [(0, 0, 1), (0, 2, 1), (-1, 0, 1), (0, 1, MAX_PIECES)])
def test_indexes_that_do_not_rise_within_bounds_are_refused(indexes: tuple[int, ...]) -> None:
    with pytest.raises(Corrupt, match="indexes must rise"):
        manifest_with(*indexes)


def test_a_manifest_in_the_older_format_is_refused_as_such() -> None:
    with pytest.raises(Corrupt, match="older format"):
        Manifest(envelope.seal([b"WRM1", manifest_with(0, 1, 2).sealed.body[4:]]))
