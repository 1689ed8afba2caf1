"""numpy defines a patch's changes, and the library's BLAKE3 the hashes of its proof."""

import mmap
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.codec import test_bands
from tests.codec.odd_updates import CHANGES, PLACES, WEIGHTS, odd_update
from tests.codec.record_reference import sealed
from tests.codec.test_classes import every_isa, update
from tests.codec.test_portability import updates
from weightrelay.codec.chunk import Coding, coding_of
from weightrelay.codec.patch import Patch, PatchWriter, State, least_bytes
from weightrelay.codec.tables import (
    SHORT_CHECK_BYTES,
    Buffer,
    ByteRows,
    Places,
    Proved,
    check_rows,
    decode_rows,
    element_bytes,
    encode_rows,
    hash_rows,
)
from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

RECORD_HEADER_BYTES = 32


class Model:
    """Some versions of tensors of one dtype. They are `bytes`, so the kernel can't write them."""

    def __init__(self, name: str, *tensors: Sequence[bytes]) -> None:
        self.dtype = dtype = DTYPES[name]
        unit = 3 if dtype.bits == 6 else element_bytes(dtype)
        self.tensors = [[it[: len(it) // unit * unit] for it in versions] for versions in tensors]
        self.layout = Layout(
            Tensor(f"t{number:04}", dtype, (8 * len(versions[0]) // dtype.bits,))
            for number, versions in enumerate(self.tensors)
        )
        self.versions = [b"".join(it) for it in zip(*self.tensors, strict=True)]
        self.base, self.new = self.versions[0], self.versions[-1]
        self.chunks = range(self.layout.chunk_count)
        self.links = [self.coded(new, base) for base, new in pairwise(self.versions)]
        self.checks: ByteRows = check_rows(self.places(self.new))

    def places(self, data: Buffer) -> Places:
        return Places.end_to_end(data, self.layout.chunk_sizes_bytes)

    def coded(self, new: bytes, base: bytes | None) -> Places:
        before = None if base is None else self.places(base)
        return Places.end_to_end(*encode_rows(self.places(new), before, self.layout.chunk_dtypes))

    def memory(self, room_bytes: int | None = None) -> bytearray:
        if room_bytes is None:
            room_bytes = 3 * len(self.new) + RECORD_HEADER_BYTES * len(self.chunks)
        return bytearray(b"\xa5" * (least_bytes(self.layout) + room_bytes))

    def write(self, memory: Buffer, record_limit_bytes: int = 4 * CHUNK_BYTES) -> PatchWriter:
        writer = PatchWriter(memory, self.layout, record_limit_bytes)
        proved = writer.prove(self.chunks, self.links, self.places(self.base))
        self.assert_proves(proved)
        of_base = check_rows(self.places(self.base))[:, :SHORT_CHECK_BYTES]
        assert np.array_equal(proved.base_checks, of_base)
        writer.publish(self.chunks, proved)
        return writer

    def assert_proves(self, proved: Proved) -> None:
        edges = pairwise(self.layout.chunk_edges_bytes.tolist())
        assert proved.ok.all()
        assert proved.hashes.tobytes() == b"".join(hash_chunk(self.new[a:b]) for a, b in edges)
        assert np.array_equal(proved.checks, self.checks)

    def assert_lists(self, patch: Patch, number: int) -> None:
        bits, versions = np.dtype(f"u{element_bytes(self.dtype)}"), self.tensors[number]
        old, new = np.frombuffer(versions[0], bits), np.frombuffer(versions[-1], bits)
        positions = np.flatnonzero(old != new)
        expected = positions, old[positions], new[positions]
        assert patch.state(number) is State.READY
        for found, wanted in zip(patch.changes(number), expected, strict=True):
            np.testing.assert_array_equal(found, wanted, strict=True)

    def assert_round_trips(self) -> None:
        """Every instruction set writes the same records, and reads and applies them."""
        bodies = set()
        for _ in every_isa():
            used_bytes = self.write(memory := self.memory()).used_bytes
            assert not memory[used_bytes:].strip(b"\xa5")
            patch = Patch(bytes(memory[:used_bytes]), self.layout)
            for number in range(len(self.tensors)):
                self.assert_lists(patch, number)
            buffer = bytearray(self.base)
            for _ in range(2):
                assert patch.apply(self.chunks, self.places(buffer), self.checks).all()
                assert buffer == self.new
            first_body = least_bytes(self.layout) + RECORD_HEADER_BYTES
            bodies.add(
                bytes(memory[first_body:used_bytes]) if len(self.chunks) == 1 else used_bytes
            )
        assert len(bodies) == 1


def trained(count: int, seed: int = 0, rate: float = 1e-6) -> tuple[bytes, bytes]:
    return update("BF16", count, rate, seed)[::-1]


def part_of(places: Places, rows: range) -> Places:
    starts, sizes = np.asarray(places.starts), np.asarray(places.sizes)
    return places._replace(starts=starts[rows], sizes=sizes[rows])


@settings(max_examples=150)
@given(
    name=st.sampled_from([*DTYPES, *["BF16", "F8_E4M3"] * 5]),
    size_bytes=st.integers(1, 300) | st.integers(1, 100_000),
    kinds=st.tuples(*(st.sampled_from(list(it)) for it in (WEIGHTS, CHANGES, PLACES))),
    seed=st.integers(0, 2**32),
)
def test_any_update_gives_the_changes_that_numpy_finds(
    name: str, size_bytes: int, kinds: tuple[str, str, str], seed: int
) -> None:
    new, base = odd_update(np.random.default_rng(seed), DTYPES[name], size_bytes, *kinds)
    Model(name, [base, new]).assert_round_trips()


def test_every_coding_and_dtype_is_proved_into_a_patch() -> None:
    seen: set[tuple[str, Coding]] = set()
    rng = np.random.default_rng(0)
    noise = ("U8", rng.bytes(CHUNK_BYTES), rng.bytes(CHUNK_BYTES))  # the largest record
    for name, new, base in [*updates(), noise, ("U8", b"same", b"same")]:
        model = Model(name, [base, new])
        for link in (model.links[0], model.coded(model.new, None)):
            coded = link.buffers[0]
            assert isinstance(coded, bytes)
            if (name, coding_of(coded)) in seen:
                continue
            model.links = [link]
            model.assert_round_trips()
            seen.add((name, coding_of(coded)))
    assert {coding for _, coding in seen} == set(Coding)
    assert {name for name, _ in seen} == set(DTYPES)


@pytest.mark.parametrize("name", ["U8", "U16", "U32", "U64"])
def test_gaps_of_every_length_are_kept(name: str) -> None:
    new = np.zeros(700_000, DTYPES[name].array_name)
    new[np.cumsum([0, *range(1, 800), 4096, 4097, 70_000, 1])] = new[-1] = 1
    Model(name, [bytes(new.nbytes), new.tobytes()]).assert_round_trips()


@settings(max_examples=40)
@given(
    is_fp8=st.booleans(),
    count=st.integers(1, 50_000),
    visits=st.lists(st.integers(0, 3), min_size=1, max_size=5),
)
def test_a_chain_gives_only_the_difference_between_its_ends(
    is_fp8: bool, count: int, visits: list[int]
) -> None:
    new, base = test_bands.update(1e-5, count) if is_fp8 else update("BF16", count, 1e-6, count)
    half = len(base) // 4 * 2
    versions = [base, new, new[:half] + base[half:], np.random.default_rng(0).bytes(len(base))]
    Model("F8_E4M3" if is_fp8 else "BF16", [versions[it] for it in visits]).assert_round_trips()


def test_a_tensor_of_several_chunks_is_ready_once_all_are_published() -> None:
    model = Model("BF16", [b"", b""], trained(CHUNK_BYTES + 77), trained(500), [b"ab", b"ab"])
    model.assert_round_trips()
    writer = PatchWriter(memory := model.memory(), model.layout)
    reader = Patch(memoryview(memory).toreadonly(), model.layout)
    model.assert_lists(reader, 0)
    for rows in (range(2, 4), range(1), range(1, 2)):
        link, base = part_of(model.links[0], rows), part_of(model.places(model.base), rows)
        proved = writer.prove(rows, [link], base)
        assert reader.state(1) is State.PENDING
        with pytest.raises(LookupError, match="PENDING"):
            reader.changes(1)
        writer.publish(rows, proved)
        model.assert_lists(reader, 2)
    model.assert_lists(reader, 1)
    assert reader.state(3) is State.PENDING
    writer.publish_unchanged(range(4, 5))
    model.assert_lists(reader, 3)


def test_a_usual_step_takes_under_eight_hundredths_of_the_weights() -> None:
    rng = np.random.default_rng(0)
    base = rng.integers(0, 1 << 16, CHUNK_BYTES, np.uint16)
    model = Model("BF16", [base.tobytes(), (base ^ (rng.random(len(base)) < 0.03)).tobytes()])
    assert model.write(model.memory()).used_bytes < 0.077 * base.nbytes


@given(room_bytes=st.integers(0, 3000) | st.integers(0, 70_000))
def test_what_does_not_fit_is_still_proved_and_can_be_decoded_in_place(room_bytes: int) -> None:
    sparse = [trained(3000, seed) for seed in range(4)]
    model = Model("BF16", *sparse[:2], trained(10_000, rate=1e-2), *sparse[2:], [b"ab", b"ab"])
    memory = model.memory(room_bytes + 64)
    patch = model.write(memoryview(memory)[:-64])
    assert memory[-64:] == b"\xa5" * 64

    starts = PatchWriter(model.memory(), model.layout)
    sizes = []
    for chunk in model.chunks:
        rows, before = range(chunk, chunk + 1), starts.used_bytes
        starts.prove(rows, [part_of(model.links[0], rows)], part_of(model.places(model.base), rows))
        sizes.append(starts.used_bytes - before)
    left_out = []
    for chunk, size_bytes in enumerate(sizes):
        if size_bytes <= room_bytes:
            room_bytes -= size_bytes
            model.assert_lists(patch, chunk)
            continue
        left_out.append(chunk)
        assert patch.state(chunk) is State.LEFT_OUT
        with pytest.raises(LookupError, match="LEFT_OUT"):
            patch.changes(chunk)
    assert patch.left_out().tolist() == left_out

    out = model.places(buffer := bytearray(model.base))
    assert np.flatnonzero(~patch.apply(model.chunks, out, model.checks)).tolist() == left_out
    for rows in (range(chunk, chunk + 1) for chunk in left_out):
        own = part_of(out, rows)
        decode_rows([part_of(model.links[0], rows)], own, own, model.layout.chunk_dtypes[rows])
    assert buffer == model.new


def test_a_dense_chunk_leaves_its_room_to_sparse_chunks_and_small_tensors() -> None:
    dense, small = trained(CHUNK_BYTES // 2, rate=1e-2), trained(1000, rate=1e-2)
    model = Model("BF16", dense, trained(CHUNK_BYTES // 2), small)
    writer = PatchWriter(model.memory(), model.layout)
    proved = writer.prove(model.chunks, model.links, model.places(model.base))
    model.assert_proves(proved)
    writer.publish(model.chunks, proved)
    assert writer.left_out().tolist() == [0]
    assert writer.used_bytes < CHUNK_BYTES // 4
    model.assert_lists(writer, 1)
    model.assert_lists(writer, 2)


def test_a_chunk_without_a_base_is_proved_and_left_out() -> None:
    model = Model("BF16", trained(5000))
    writer = PatchWriter(model.memory(), model.layout)
    assert not writer.prove(model.chunks, model.links, None).ok.any()
    proved = writer.prove(model.chunks, [model.coded(model.new, None)], None)
    model.assert_proves(proved)
    writer.publish(model.chunks, proved)
    assert writer.state(0) is State.LEFT_OUT


def test_a_malformed_coding_has_no_hash_and_stays_pending() -> None:
    model = Model("BF16", trained(5000), trained(5000, seed=1))
    cut = model.links[0]._replace(sizes=np.subtract(model.links[0].sizes, [9, 0]))
    writer = PatchWriter(model.memory(), model.layout)
    proved = writer.prove(model.chunks, [cut], model.places(model.base))
    writer.publish(model.chunks, proved)
    assert proved.ok.tolist() == [False, True]
    assert not proved.hashes[0].any()
    assert writer.state(0) is State.PENDING
    model.assert_lists(writer, 1)


@given(st.data())
def test_hashes_tell_an_interrupted_patch_and_applying_again_finishes_it(
    data: st.DataObject,
) -> None:
    model = Model("BF16", *(trained(400, seed) for seed in range(3)))
    patch = model.write(model.memory())
    stop = data.draw(st.integers(0, len(model.new)))
    out = model.places(buffer := bytearray(model.new[:stop] + model.base[stop:]))
    is_new = (hash_rows(out) == hash_rows(model.places(model.new))).all(axis=1)
    assert is_new.tolist() == [
        buffer[at : at + 800] == model.new[at : at + 800] for at in out.starts
    ]
    assert patch.apply(model.chunks, out, model.checks).all()
    assert buffer == model.new


def test_applying_notices_a_buffer_that_is_not_the_base() -> None:
    model = Model("BF16", trained(400), trained(400, seed=1), [b"ab", b"ab"])
    patch = model.write(model.memory())
    buffer = bytearray(model.base)
    buffer[2 * min(set(range(400)) - set(patch.changes(0).positions))] ^= 1
    buffer[-1] ^= 1
    found = patch.apply(model.chunks, model.places(buffer), model.checks)
    assert found.tolist() == [False, True, False]
    with pytest.raises(ValueError, match="sizes"):
        patch.apply(range(1), Places.whole([bytearray(802)]), model.checks[:1])


def test_no_flipped_bit_or_cut_gives_wrong_changes_or_writes_wrong_bits() -> None:
    model = Model("BF16", trained(150), [b"ab", b"ab"], trained(150, seed=1))
    used_bytes = model.write(memory := model.memory()).used_bytes
    whole = int.from_bytes(memory[:used_bytes], "little")
    flipped = [(whole ^ 1 << bit).to_bytes(used_bytes, "little") for bit in range(8 * used_bytes)]
    for damaged in [*flipped, *(bytes(memory[:size]) for size in range(used_bytes))]:
        try:
            patch = Patch(damaged, model.layout)
        except Corrupt:
            continue
        buffer = bytearray(model.base)
        is_right = patch.apply(model.chunks, model.places(buffer), model.checks)
        edges, refused = model.layout.chunk_edges_bytes, 0
        for number, (start, stop) in enumerate(pairwise(edges)):
            assert buffer[start:stop] == (model.new if is_right[number] else model.base)[start:stop]
            try:
                patch.changes(number)
            except (Corrupt, LookupError):
                refused += 1
        assert refused


@pytest.mark.parametrize(
    ("count", "gaps", "is_sound"),
    [
        (2, [0, 255, 43], True),
        (2, [0, 255, 44], False),  # one element beyond the chunk
        (2, [0, 255], False),
        (1, [0, 0], False),
        (301, [0] * 301, False),
    ],
)
def test_a_record_with_a_right_seal_is_still_held_to_its_chunk(
    count: int, gaps: list[int], is_sound: bool
) -> None:
    model = Model("U8", [bytes(300), b"\1" + bytes(298) + b"\1"])
    patch = model.write(memory := model.memory(1000))
    header = np.array([patch.identity, count | len(gaps) << 32], np.uint64).tobytes()
    body, start = header + bytes(count) + b"\1" * count + bytes(gaps), least_bytes(model.layout)
    memory[start : start + 16 + len(body)] = sealed(body)
    buffer = bytearray(400)
    assert patch.apply(model.chunks, model.places(buffer), model.checks).all() == is_sound
    assert buffer == (model.new if is_sound else model.base) + bytes(100)
    if not is_sound:
        with pytest.raises(Corrupt):
            patch.changes(0)


def test_a_reader_notices_another_layout_another_chunk_and_reused_memory() -> None:
    model = Model("BF16", trained(400), trained(400, seed=1), [b"ab", b"ab"])
    model.write(memory := model.memory())
    with pytest.raises(Corrupt, match="layout"):
        Patch(memory, Model("F16", *model.tensors).layout)
    with pytest.raises(ValueError, match="at least"):
        PatchWriter(bytearray(least_bytes(model.layout) - 1), model.layout)

    stale = Patch(memory, model.layout)
    first = least_bytes(model.layout) - 24
    memory[first : first + 8] = memory[first + 8 : first + 16]
    with pytest.raises(Corrupt):
        stale.changes(0)
    PatchWriter(memory, model.layout)
    with pytest.raises(Corrupt, match="replaced"):
        stale.state(1)
    header = bytes(memory[:first])
    stale = Patch(memory, model.layout)
    model.write(memory)
    memory[:first] = header  # as if the reader had looked at the header just before the reuse
    for number in range(3):
        with pytest.raises(Corrupt):
            stale.changes(number)


def test_threads_fill_one_patch_while_another_mapping_reads_it(tmp_path: Path) -> None:
    model = Model("BF16", *(trained(20_000, seed) for seed in range(64)))
    path = tmp_path / "patch"
    path.write_bytes(model.memory())
    with path.open("r+b") as file:
        writer = PatchWriter(mmap.mmap(file.fileno(), 0), model.layout)
        reader = Patch(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ), model.layout)

    def prove(chunk: int) -> int:
        rows = range(chunk, chunk + 1)
        link, base = part_of(model.links[0], rows), part_of(model.places(model.base), rows)
        writer.publish(rows, writer.prove(rows, [link], base))
        return chunk

    with ThreadPoolExecutor(4) as pool:
        for chunk in pool.map(prove, model.chunks):
            model.assert_lists(reader, chunk)
    assert writer.used_bytes == model.write(model.memory()).used_bytes
