"""Pieces that a disk keeps in packs: reading, rot, repair, room and power cuts."""

import asyncio
import contextlib
import errno
import io
import os
import random
import threading
import tracemalloc
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import DEFAULT, patch

import pytest

from tests.simulation.disks import Disks
from tests.storage.test_damage import KEYS, reads_fail, reads_give_zeros
from tests.stored import Stored, stored
from weightrelay.codec.pack import MAX_PACK_PIECES, Pack
from weightrelay.codec.piece import Attempt, Item, PieceName, encode_piece
from weightrelay.codec.placement import MAX_PIECES
from weightrelay.errors import Missing, NoSpace
from weightrelay.protocol.log import LogState
from weightrelay.runtime.writing import write_file
from weightrelay.storage.blobs import pack_leaf
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.damage import Unreadable
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.pack_files import PackFile, PackTable

ATTEMPT, DRAWS = Attempt(1, 1, 0x1234_5678_9ABC), random.Random(1)


def pieces(*indexes: int, size_bytes: int = 40) -> dict[Item, bytes]:
    names = (PieceName(ATTEMPT, index) for index in indexes)
    return {it: encode_piece(it, 0, [DRAWS.randbytes(size_bytes)]) for it in names}


def read_all(blobs: DiskBlobStore, items: Iterable[Item]) -> Pack:
    """Reads and checks these items, and leaves out those that are missing or damaged."""
    found = {}
    for item in items:
        with contextlib.suppress(Missing, Unreadable):
            found[item] = blobs.read(item)
    return Pack.of(found)


PIECES = pieces(32, 0, 16)
LAST, FIRST, MIDDLE = PIECES
PIECE_BYTES = len(PIECES[FIRST])
FULL_BYTES = 3 * PIECE_BYTES


def start(folder: Path, limit_bytes: int = FULL_BYTES, durable: bool = True) -> DiskBlobStore:
    return DiskBlobStore(folder, limit_bytes, durable=durable)


def scrub(blobs: DiskBlobStore) -> None:
    async def fetch(item: Item, _size_bytes: int) -> None:
        raise Missing(str(item))

    cache = PieceCache(blobs, KEYS, fetch, lambda: LogState("test"), may_compact=lambda *_: False)
    for item in [*blobs.set_aside(ATTEMPT), *blobs.items(ATTEMPT)]:
        asyncio.run(cache.is_intact(item))


def held(blobs: DiskBlobStore) -> dict[Item, bytes]:
    listed = blobs.items(ATTEMPT)
    assert set(listed) & set(PIECES) == set(filter(blobs.holds, PIECES))
    return {item: blobs.read(item) for item in listed}


def flip(path: Path, at_byte: int, bits: int = 0x10) -> None:
    data = bytearray(path.read_bytes())
    data[at_byte] ^= bits
    path.write_bytes(data)


def files_in(folder: Path) -> list[str]:
    return sorted(path.name for path in folder.glob("attempts/*/*"))


@pytest.fixture
def pack(tmp_path: Path) -> Path:
    start(tmp_path).put_all(PIECES)
    [path] = tmp_path.glob("attempts/*/*")
    return path


def test_a_pack_s_file_is_its_pieces_in_order_and_is_named_for_them(pack: Path) -> None:
    assert pack.name == "p0_16_32"
    assert pack.read_bytes() == PIECES[FIRST] + PIECES[MIDDLE] + PIECES[LAST]


def test_the_largest_pack_has_a_name_that_a_disk_takes(tmp_path: Path) -> None:
    many = pieces(*range(MAX_PIECES - MAX_PACK_PIECES, MAX_PIECES))
    start(tmp_path, 1 << 20).put_all(many)
    assert len(files_in(tmp_path)) == 1 and held(start(tmp_path)) == many


def test_packed_pieces_and_those_of_earlier_releases_open_together(
    tmp_path: Path, pack: Path
) -> None:
    pack.with_name("p48").write_bytes(*(old := pieces(48)).values())
    blobs = start(tmp_path)
    assert held(blobs) == PIECES | old
    assert b"".join(blobs.damage.blocks(MIDDLE, 70)) == PIECES[MIDDLE]
    assert blobs.length(MIDDLE) == PIECE_BYTES
    assert blobs.files.used_bytes == FULL_BYTES + PIECE_BYTES
    assert [blobs.pack_of(it) for it in (LAST, *old)] == [[FIRST, MIDDLE, LAST], [*old]]
    blobs.remove(ATTEMPT)
    assert (held(blobs), blobs.files.used_bytes) == ({}, 0)


def test_several_pieces_are_read_at_once_without_the_damaged_one(
    tmp_path: Path, pack: Path
) -> None:
    flip(pack, FULL_BYTES // 2)
    read = read_all(blobs := start(tmp_path), [LAST, MIDDLE, PieceName(ATTEMPT, 7), FIRST])
    assert [it for it, _ in read.contents] == [LAST, FIRST]
    assert bytes(read.body) == PIECES[LAST] + PIECES[FIRST]
    assert blobs.set_aside(ATTEMPT) == [MIDDLE]


@pytest.mark.parametrize("bits", [0x10, 0x20])  # Each can give a piece the index of another.
def test_any_rotten_byte_costs_only_its_piece_which_a_full_disk_mends(
    tmp_path: Path, pack: Path, bits: int
) -> None:
    good = pack.read_bytes()
    with patch("os.fsync"):
        for at_byte in range(FULL_BYTES):
            flip(pack, at_byte, bits)
            hit, blobs = (FIRST, MIDDLE, LAST)[at_byte // PIECE_BYTES], start(tmp_path)
            assert set(read_all(blobs, PIECES).split()) == set(PIECES) - {hit}
            blobs = start(tmp_path)
            assert blobs.set_aside(ATTEMPT) == [hit] and not blobs.holds(hit)
            blobs.put(hit, PIECES[hit])
            assert (files_in(tmp_path), pack.read_bytes()) == ([pack.name], good)
            assert held(blobs) == PIECES


def test_a_full_disk_mends_a_pack_that_is_all_zeros(tmp_path: Path, pack: Path) -> None:
    pack.write_bytes(bytes(FULL_BYTES))
    scrub(blobs := start(tmp_path))
    assert held(blobs) == {}
    with pytest.raises(NoSpace):  # Nothing shows its place yet.
        blobs.put(MIDDLE, PIECES[MIDDLE])
    blobs.put_all({it: PIECES[it] for it in (FIRST, MIDDLE, LAST)})
    assert held(start(tmp_path)) == PIECES and files_in(tmp_path) == [pack.name]


def test_a_longer_piece_of_the_same_name_is_not_written_over_its_neighbour(
    tmp_path: Path, pack: Path
) -> None:
    for is_sound in (True, False):
        if not is_sound:
            flip(pack, 0)
        before, blobs = pack.read_bytes(), start(tmp_path)
        blobs.discard(MIDDLE)
        assert not blobs.damage.mend_pack(MIDDLE, pieces(16, size_bytes=41)[MIDDLE])
        assert pack.read_bytes() == before


@pytest.mark.parametrize("kept", [0, 2])
def test_a_file_that_is_cut_short_keeps_its_whole_pieces(
    tmp_path: Path, pack: Path, kept: int
) -> None:
    os.truncate(pack, kept * PIECE_BYTES + 60)
    scrub(blobs := start(tmp_path, 2 * FULL_BYTES))
    assert set(held(blobs)) == set([FIRST, MIDDLE][:kept])
    blobs.put_all(PIECES)
    assert held(blobs) == held(start(tmp_path)) == PIECES and not blobs.set_aside(ATTEMPT)
    assert files_in(tmp_path) == (["p0_16_32", "p32"] if kept else ["p0", "p16", "p32"])
    assert blobs.files.used_bytes == start(tmp_path).files.used_bytes


def test_a_pack_that_somebody_deletes_stops_counting_and_is_written_again(
    tmp_path: Path, pack: Path
) -> None:
    blobs = start(tmp_path, 2 * FULL_BYTES)
    pack.unlink()
    assert not blobs.holds(FIRST) and held(blobs) == {}
    blobs.put_all(PIECES)
    assert held(blobs) == PIECES


def test_a_repair_that_fails_does_not_bring_the_damaged_copy_back(
    tmp_path: Path, pack: Path
) -> None:
    flip(pack, FULL_BYTES // 2)
    scrub(blobs := start(tmp_path))
    with patch("weightrelay.storage.damage._overwrite", return_value=False):
        with pytest.raises(NoSpace):
            blobs.put(MIDDLE, PIECES[MIDDLE])
        assert not blobs.holds(MIDDLE)
        start(tmp_path, 2 * FULL_BYTES).put(MIDDLE, PIECES[MIDDLE])
    assert held(start(tmp_path)) == PIECES and files_in(tmp_path) == [pack.name, "p16"]


@pytest.mark.parametrize("durable", [True, False])
def test_a_damaged_piece_stops_counting_though_no_file_says_so(
    tmp_path: Path, pack: Path, durable: bool
) -> None:
    flip(pack, FULL_BYTES // 2)
    blobs = start(tmp_path, durable=durable)
    with patch.object(Path, "touch", side_effect=OSError(errno.EROFS, "read-only")):
        scrub(blobs)
    assert set(held(blobs)) == {FIRST, LAST}
    blobs.put(MIDDLE, PIECES[MIDDLE])
    assert held(blobs) == PIECES


@pytest.mark.parametrize("fault", [reads_fail, reads_give_zeros])
def test_a_pack_outlasts_a_passing_fault_of_the_disk(
    tmp_path: Path, pack: Path, fault: Any
) -> None:
    with fault():
        scrub(blobs := start(tmp_path))
    assert held(blobs) == {}
    scrub(blobs := start(tmp_path))
    assert held(blobs) == PIECES and files_in(tmp_path) == [pack.name]


@pytest.mark.parametrize("bad_page", [0, 2])  # The second has the middle piece's header.
def test_a_bad_sector_makes_only_its_pieces_unreadable_and_none_missing(
    tmp_path: Path, bad_page: int
) -> None:
    class Failing(io.FileIO):
        def __init__(self, path: str, mode: str, buffering: int = 0) -> None:
            super().__init__(path, mode)

        def read(self, size: int | None = -1) -> bytes:
            if size and self.tell() // 4096 <= bad_page <= (self.tell() + size - 1) // 4096:
                raise OSError(errno.EIO, "bad sector")
            return super().read(size)

    start(tmp_path, 1 << 20).put_all(large := pieces(0, 16, 32, size_bytes=9000))
    hit = [FIRST, MIDDLE] if bad_page else [FIRST]
    with (
        patch("weightrelay.storage.damage.open", Failing),
        patch("weightrelay.storage.pack_files.open", Failing),
    ):
        blobs = start(tmp_path)
        for item in hit:
            for read in (blobs.read, blobs.recover):
                with pytest.raises(Unreadable):
                    read(item)
        assert held(blobs) == {it: data for it, data in large.items() if it not in hit}
    assert all(map(blobs.recover, hit)) and held(blobs) == large


def test_a_piece_that_comes_twice_is_kept_once(tmp_path: Path) -> None:
    blobs, writing, may_go_on = start(tmp_path), threading.Event(), threading.Event()

    def write_slowly(path: Path, *parts: bytes, durable: bool) -> None:
        writing.set()
        may_go_on.wait()
        write_file(path, *parts, durable=durable)

    blobs.put(FIRST, PIECES[FIRST])
    with (
        patch("weightrelay.storage.disk_files.write_file", write_slowly),
        patch.object(blobs._claims_change, "wait", wraps=blobs._claims_change.wait) as wait,
        ThreadPoolExecutor(2) as pool,
    ):
        wait.side_effect = lambda *_: may_go_on.set() or DEFAULT  # type: ignore[func-returns-value]
        first = pool.submit(blobs.put_all, PIECES)
        writing.wait()
        second = pool.submit(blobs.put, LAST, PIECES[LAST])
        second.add_done_callback(lambda _: may_go_on.set())
        assert first.result() is second.result() is None
    assert files_in(tmp_path) == ["p0", "p16_32"] and blobs.files.used_bytes == FULL_BYTES


@pytest.mark.parametrize("seed", range(8))
def test_a_power_cut_loses_no_pack_that_was_vouched_for(tmp_path: Path, seed: int) -> None:
    disks, later = Disks(random.Random(seed)), pieces(64, 80)
    with patch("os.fsync", disks.fsync):
        blobs = start(tmp_path, 2 * FULL_BYTES)
        blobs.put_all(PIECES)
        blobs.files.sync([ATTEMPT])
        blobs.put_all(later)
    disks.cut_power(tmp_path)
    assert held(start(tmp_path)) in (PIECES, PIECES | later)


def test_a_packed_piece_takes_under_60_bytes_of_memory() -> None:
    """A delta of 1 TB has 24,612 pieces, in packs of 18."""
    tracemalloc.start()
    try:
        table = PackTable()
        for first in range(0, 24_612 * 16, 18 * 16):
            leaf = pack_leaf(range(first, first + 18 * 16, 16))
            table.add(PackFile(ATTEMPT, leaf, [440_000] * 18), is_new=True)
        assert tracemalloc.get_traced_memory()[0] < 60 * 24_612
    finally:
        tracemalloc.stop()


def test_the_tests_kit_harms_only_the_piece_that_it_is_given(tmp_path: Path, pack: Path) -> None:
    blobs, (first, middle, last) = start(tmp_path), stored(tmp_path, "attempts/*/p*")
    assert middle == Stored(pack.with_name("p16")) and middle.read_bytes() == PIECES[MIDDLE]
    first.write_bytes(first.read_bytes()[::-1])
    last.unlink()
    assert not last.exists() and first.read_bytes() == PIECES[FIRST][::-1]
    assert read_all(blobs, PIECES).split() == {MIDDLE: PIECES[MIDDLE]}
