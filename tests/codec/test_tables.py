"""The library's BLAKE3 defines the hash, and `encode_chunk` the codings."""

import subprocess
import sys
from collections.abc import Iterator

import ml_dtypes
import numpy as np
import pytest

from tests.codec.test_classes import update
from weightrelay.codec.chunk import UNCHANGED, encode_chunk
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.codec.tables import (
    ABSENT,
    SHORT_CHECK_BYTES,
    ByteRows,
    Places,
    capture_rows,
    check_rows,
    decode_rows,
    digest_rows,
    encode_rows,
    hash_rows,
)
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES

BF16, F32, U8 = map(list(DTYPES).index, ["BF16", "F32", "U8"])
NOISE = np.random.default_rng(0).integers(0, 256, CHUNK_BYTES + 3, np.uint8).data[3:]


@pytest.fixture(params=Isa, ids=lambda isa: isa.name)
def isa(request: pytest.FixtureRequest) -> Iterator[None]:
    if use_isa(request.param) != request.param:
        pytest.skip("this processor lacks it")
    yield
    use_isa()


def coding(new: bytes, base: bytes | None) -> bytes:
    return encode_chunk(memoryview(new), memoryview(base) if base else None, DTYPES["BF16"])


def listed(rows: ByteRows) -> list[bytes]:
    return [row.tobytes() for row in rows]


def short_checks(chunks: Places) -> ByteRows:
    return check_rows(chunks)[:, :SHORT_CHECK_BYTES]


@pytest.mark.usefixtures("isa")
def test_every_shape_of_tree_hashes_as_in_the_library() -> None:
    around_leaves = (1024 * leaves + off for leaves in range(3, 1024) for off in (-1, 0, 65))
    chunks = [NOISE[:size] for size in (*range(2200), *around_leaves, CHUNK_BYTES)]
    assert listed(hash_rows(Places.whole(chunks))) == list(map(hash_chunk, chunks))


@pytest.mark.usefixtures("isa")
def test_the_digests_are_the_same_together_and_apart_with_any_instructions() -> None:
    chunks = Places.whole([NOISE[:size] for size in (*range(0, 70_000, 371), CHUNK_BYTES)])
    together, alone = digest_rows(chunks), check_rows(chunks)
    use_isa(Isa.PORTABLE)
    assert listed(together.checks) == listed(alone) == listed(check_rows(chunks))
    assert listed(together.hashes) == listed(hash_rows(chunks))


@pytest.mark.usefixtures("isa")
def test_each_half_of_the_check_depends_on_every_byte_on_its_place_and_on_the_size() -> None:
    size = 2 * 4096 + 200
    one_bit = bytes(size) + b"\x80" + bytes(size)
    moved = Places([one_bit], range(size + 1), [size] * (size + 1))
    zeros = Places([one_bit], [0] * size, range(size))
    for half in np.concatenate([check_rows(moved), check_rows(zeros)]).view(np.uint64).T:
        assert len({0, *half}) == len(half) + 1


def test_each_process_has_its_own_key() -> None:
    program = (
        "from weightrelay.codec.tables import *\n"
        "print(check_rows(Places.whole([b'weights'])).tobytes().hex())"
    )
    theirs = bytes.fromhex(subprocess.check_output([sys.executable, "-c", program], text=True))
    ours = check_rows(Places.whole([b"weights"])).tobytes()
    assert len(theirs) == len(ours)
    assert theirs != ours


COUNTS = [1, 63, 4096, 4097, 16_384, 16_385, 100_001, CHUNK_BYTES // 2]


@pytest.mark.usefixtures("isa")
@pytest.mark.parametrize("rate", [1e-7, 1e-6, 1e-5, 1e-2])
@pytest.mark.parametrize("count", COUNTS)
def test_a_capture_gives_what_each_step_would_alone(count: int, rate: float) -> None:
    new, base = update("BF16", count, rate, seed=count)
    memory = bytearray(b"<" + base + base + new + b">")
    kept, source = Places.end_to_end(memory, [len(new)] * 3, 1), Places.whole([new] * 3)
    checks = short_checks(kept)
    memory[len(new) + count] ^= 1  # The second base rots.
    made = capture_rows(source, kept, [BF16] * 3, checks)

    codings = [coding(new, base), coding(new, None), UNCHANGED]
    changes = np.count_nonzero(np.frombuffer(new, np.uint16) != np.frombuffer(base, np.uint16))
    assert memory == b"<" + 3 * new + b">"
    assert (made.body, made.sizes.tolist()) == (b"".join(codings), list(map(len, codings)))
    assert listed(made.hashes) == [hash_chunk(new)] * 3
    assert listed(made.checks) == listed(short_checks(source))
    assert made.changed_bytes.tolist() == [2 * changes, len(new), 0]
    assert capture_rows(source, kept, [BF16] * 3, None).body == 3 * codings[1]
    assert encode_rows(source, Places.whole([base, None, new]), [BF16] * 3).body == made.body


def test_a_capture_looks_only_at_the_arrays_that_its_rows_name() -> None:
    short, long = np.ones((3, 4), ml_dtypes.bfloat16), np.array([0, 1, 0, 2], np.float32)
    source = Places([None, long, None, short], [0, 20, 0], [20, 4, 16], [3, 3, 1])
    kept = Places.end_to_end(memory := bytearray(40), source.sizes)
    made = capture_rows(source, kept, [BF16, BF16, F32], short_checks(kept))
    assert memory == short.tobytes() + long.tobytes()
    assert made.changed_bytes.tolist() == [20, 4, 8]


@pytest.mark.usefixtures("isa")
@pytest.mark.parametrize("rate", [1e-6, 1e-5])
@pytest.mark.parametrize("count", COUNTS)
def test_every_chain_gives_the_new_bytes_and_their_digests(count: int, rate: float) -> None:
    new, base = update("BF16", count, rate, seed=count)
    delta, back, size = coding(new, base), coding(base, new), len(new)
    chains: list[tuple[int, list[bytes | None]]] = [
        (0, [delta, None, UNCHANGED]),
        (2, [UNCHANGED, None, delta]),  # in place
        (ABSENT, [None, None, coding(new, None)]),
        (ABSENT, [coding(new, None), back, delta]),
        (1, [UNCHANGED, None, None]),
        (2, [None, None, None]),  # in place
    ]
    memory = bytearray(b"<" + 5 * base + new + b">")
    out = Places.end_to_end(memory, [size] * 6, 1)
    numbers = np.array([number for number, _ in chains])
    bases = Places([base, new, memory], np.where(numbers == 2, out.starts, 0), out.sizes, numbers)
    links = [Places.whole([chain[link] for _, chain in chains]) for link in range(3)]
    made = decode_rows(links, bases, out, [BF16] * 6)
    assert made.ok.all()
    assert memory == b"<" + 6 * new + b">"
    assert listed(made.hashes) == [hash_chunk(new)] * 6
    assert listed(made.checks) == listed(check_rows(Places.whole([new] * 6)))


@pytest.mark.usefixtures("isa")
def test_a_chunk_is_stored_whole_at_any_alignment() -> None:
    sizes = np.random.default_rng(1).permutation(700)
    out = Places.end_to_end(memory := bytearray(sizes.sum()), sizes)
    decode_rows([], Places.end_to_end(NOISE, sizes), out, [U8] * len(sizes))
    assert memory == NOISE[: len(memory)]


def test_a_chain_with_a_bad_link_writes_nothing_and_has_no_hash() -> None:
    new, base = update("BF16", 5000, 1e-5, seed=1)
    good = coding(new, base)
    bad = good[:-9]
    links = [[bad, bad, good, None, good, good], [None, good, bad, None, None, None]]
    bases = Places.whole([base, base, base, None, base[2:], base])
    out = Places.end_to_end(memory := bytearray(6 * len(new)), [len(new)] * 6)
    made = decode_rows([Places.whole(link) for link in links], bases, out, [BF16] * 6)
    assert made.ok.tolist() == [False] * 5 + [True]
    assert listed(made.hashes) == [bytes(32)] * 5 + [hash_chunk(new)]
    assert memory == bytes(5 * len(new)) + new


@pytest.mark.parametrize(
    ("number", "start", "size", "reason"),
    [
        (0, -1, 2, "outside"),
        (0, 0, -2, "outside"),
        (0, 2 * CHUNK_BYTES - 1, 2, "outside"),
        (0, 2**63 - 1, 2, "outside"),
        (0, 2, 2**63 - 1, "outside"),
        (1, 0, 2, "not there"),
        (-2, 0, 2, "not there"),
        (ABSENT, 0, 2, "absent"),
        (0, 2, 3, "whole words"),
        (0, 2, CHUNK_BYTES + 2, "1 MiB"),
    ],
)
def test_a_table_with_a_bad_row_is_refused_whole(
    number: int, start: int, size: int, reason: str
) -> None:
    memory = bytearray(2 * CHUNK_BYTES)
    out = Places([memory], [0, start], [2, size], [0, number])
    with pytest.raises(ValueError, match=reason):
        decode_rows([], Places.whole([b"ab", None]), out, [BF16] * 2)
    assert memory == bytes(len(memory))
    memory.clear()  # This would raise if the kernel still held the buffer.


def test_columns_that_do_not_fit_together_are_refused() -> None:
    kept, source = Places.whole([bytearray(4)]), Places.whole([b"abcd"])
    with pytest.raises(ValueError, match="same length"):
        capture_rows(source, kept, [U8, U8], None)
    with pytest.raises(ValueError, match="same length"):
        capture_rows(Places.whole([b"abcd"] * 2), kept, [U8], None)
    with pytest.raises(ValueError, match="size of its source"):
        capture_rows(Places.whole([b"abc"]), kept, [U8], None)
    with pytest.raises(ValueError, match="short"):
        capture_rows(source, kept, [U8], check_rows(kept))
    with pytest.raises(BufferError):
        capture_rows(kept, source, [U8], None)


def test_a_table_may_be_empty() -> None:
    none = Places.whole([])
    assert capture_rows(none, none, [], short_checks(none)).body == b""
    assert decode_rows([none], None, none, []).hashes.shape == (0, 32)
