"""A delta's pieces are cut by their coded size, and its manifest says how."""

from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from weightrelay.codec import envelope
from weightrelay.codec.piece import (
    MAX_PIECE_BYTES,
    Attempt,
    Piece,
    PieceName,
    decode_piece,
    encode_piece,
    join_slices,
    slice_payload,
)
from weightrelay.codec.placement import (
    MAX_PIECES,
    MAX_RANGE_BYTES,
    MAX_SPAN_BYTES,
    MAX_SPAN_CHUNKS,
    PIECES_PER_RANGE,
    cut_range,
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
    assert cut_range(LARGE, 3, 384, [size_bytes] * 128) == {range(48, 49): range(384, 512)}


def test_a_range_that_is_a_little_too_large_is_halved() -> None:
    assert lengths([CUT_BYTES // 120] * 128) == [64, 64]


def test_a_dense_range_uses_all_of_its_indexes() -> None:
    assert lengths([DENSE] * 128) == [8] * PIECES_PER_RANGE


def test_a_dense_chunk_of_a_small_model_is_sliced() -> None:
    pieces = cut_range(SMALL, 1, 2, [0, DENSE, 0, DENSE])
    assert pieces == {range(16, 24): range(2, 5), range(24, 32): range(5, 6)}


RUNS = st.tuples(st.sampled_from([0, USUAL, DENSE]) | st.integers(0, DENSE), st.integers(1, 64))


@given(st.lists(RUNS, min_size=1), st.sampled_from([(LARGE, 128), (SMALL, 4)]))
def test_however_changes_are_spread_no_piece_is_large(
    runs: list[tuple[int, int]], model: tuple[Layout, int]
) -> None:
    layout, range_chunks = model
    sizes = [size_bytes for size_bytes, count in runs for _ in range(count)][:range_chunks]
    pieces = cut_range(layout, 2, 0, sizes)
    indexes = [index for slices in pieces for index in slices]
    assert indexes == list(range(32, 32 + len(indexes))) and len(indexes) <= PIECES_PER_RANGE
    assert all(pieces) and all(pieces.values())
    assert [chunk for chunks in pieces.values() for chunk in chunks] == list(range(len(sizes)))
    largest_bytes = max(sum(sizes[it.start : it.stop]) / len(key) for key, it in pieces.items())
    even_bytes = sum(sizes) / PIECES_PER_RANGE
    usual_bytes = 0.025 * range_chunks * CHUNK_BYTES
    assert largest_bytes <= max(usual_bytes, even_bytes + min(max(sizes), even_bytes + 1))


def sliced(coded: list[bytes], indexes: range, first_chunk: int = 0) -> list[Piece]:
    shares = slice_payload(b"".join(coded), list(map(len, coded)), len(indexes))
    names = (PieceName(ATTEMPT, index) for index in indexes)
    return [
        decode_piece(encode_piece(name, first_chunk, parts, slices=indexes, sizes_bytes=sizes))
        for name, (parts, sizes) in zip(names, shares, strict=True)
    ]


@given(st.lists(st.binary(), min_size=1), st.integers(1, PIECES_PER_RANGE))
def test_slices_join_into_what_was_cut(coded: list[bytes], count: int) -> None:
    assert list(map(bytes, join_slices(sliced(coded, range(16, 16 + count))).coded)) == coded


def test_slices_that_do_not_belong_together_are_refused() -> None:
    first, second, third = sliced([b"abc"], range(3))
    of_another_span = sliced([b"abc"], range(3), first_chunk=1)[2]
    for pieces in [first], [first, third], [first, third, second], [first, second, of_another_span]:
        with pytest.raises(Corrupt, match="do not fit"):
            join_slices(pieces)


@pytest.mark.parametrize(
    ("is_compacted", "slices"),
    [(True, range(2)), (False, range(1, 3)), (False, range(PIECES_PER_RANGE + 1))],
)
def test_a_slice_with_an_impossible_header_is_refused(is_compacted: bool, slices: range) -> None:
    with pytest.raises(Corrupt, match="malformed header"):
        decode_piece(encode_piece(PieceName(ATTEMPT, 0, is_compacted), 0, [b"a"], slices=slices))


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
    assert [index for chunk in range(6) for index in step.pieces_of(chunk)] == [0, 0, 1, 1, 16, 16]
    assert [name.leaf for name in step.pieces()] == ["p0", "p1", "p16"]
    assert step.size_bytes(16) == 116
    compacted = Step(step.manifest, compacted=True)
    assert list(compacted.piece_chunks) == list(range(6))
    assert all(list(compacted.pieces_of(chunk)) == [chunk] for chunk in range(6))


def manifest_of(chunk_counts: dict[int, int]) -> Manifest:
    pieces = [PieceInfo(index, count, 100, b"") for index, count in chunk_counts.items()]
    return Manifest.make(ATTEMPT, None, SMALL, bytes(6 * HASH_BYTES), pieces, {})


def test_a_chunk_is_found_in_all_of_its_slices() -> None:
    manifest = manifest_of({0: 1, 1: 3, 2: 0, 3: 0, 16: 2})
    assert list(map(manifest.pieces_of, (0, 1, 3, 4))) == [
        range(1),
        *2 * [range(1, 4)],
        range(16, 17),
    ]
    assert [manifest.piece_chunks[index] for index in (1, 2, 3)] == 3 * [range(1, 4)]


@pytest.mark.parametrize(
    "chunk_counts", [{0: 0, 1: 6}, {0: 6, 2: 0}, dict.fromkeys(range(17), 0) | {0: 6}]
)
def test_a_slice_that_continues_nothing_is_refused(chunk_counts: dict[int, int]) -> None:
    with pytest.raises(Corrupt, match="does not continue"):
        manifest_of(chunk_counts)


def test_there_are_indexes_for_three_terabytes() -> None:
    assert MAX_PIECES // PIECES_PER_RANGE * (MAX_RANGE_BYTES - MAX_SPAN_BYTES) >= 3e12


@pytest.mark.parametrize("indexes", [(0, 0, 1), (0, 2, 1), (-1, 0, 1), (0, 1, MAX_PIECES)])
def test_indexes_that_do_not_rise_within_bounds_are_refused(indexes: tuple[int, ...]) -> None:
    with pytest.raises(Corrupt, match="indexes must rise"):
        manifest_with(*indexes)


def test_a_manifest_in_the_older_format_is_refused_as_such() -> None:
    with pytest.raises(Corrupt, match="older format"):
        Manifest(envelope.seal([b"WRM1", manifest_with(0, 1, 2).sealed.body[4:]]))
