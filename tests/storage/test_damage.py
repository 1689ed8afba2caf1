"""What counts as a copy on a store's disk, and what becomes of a file that fails a read."""

import asyncio
import contextlib
import errno
import io
import threading
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import cast
from unittest.mock import Mock, patch

import pytest

from weightrelay.codec.piece import Attempt, Item, PieceName, encode_piece
from weightrelay.errors import Missing, Unavailable
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.net.keyring import Keyring
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.messages import Inventory
from weightrelay.runtime.writing import write_file
from weightrelay.storage.blobs import key_of
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.store.durable import DurableDisk, take_stock
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

KEYS = cast(Keyring, SimpleNamespace(verify_trainer=lambda *_: None, has_trainer_signed=bool))
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (2 * CHUNK_BYTES,))])
ATTEMPT = Attempt(1, 1, (1 << 63) - 1)
FIRST, SECOND = PieceName(ATTEMPT, 0), PieceName(ATTEMPT, 1)
PIECES = {name: encode_piece(name, name.index, [bytes(500)]) for name in (FIRST, SECOND)}
INFOS = [PieceInfo.of(name.index, range(1), data) for name, data in PIECES.items()]
MANIFEST, RIVAL = (
    Manifest.make(attempt, None, LAYOUT, bytes(2 * HASH_BYTES), INFOS, {})
    for attempt in (ATTEMPT, Attempt(1, 2, 3))
)
FILES: dict[Item, bytes] = {ATTEMPT: MANIFEST.encoded, FIRST: PIECES[FIRST], SECOND: PIECES[SECOND]}
FULL_BYTES = sum(map(len, FILES.values()))


class Store:
    """A full disk, and what the other stores hold."""

    def __init__(self, folder: Path, elsewhere: dict[Item, bytes] | None = None) -> None:
        self.folder, self._elsewhere = folder, elsewhere or {}
        self.blobs = DiskBlobStore(folder, FULL_BYTES, durable=True)
        state = LogState("test")
        self.cache = PieceCache(
            self.blobs, KEYS, self._fetch, lambda: state, may_compact=lambda *_: False
        )

    async def _fetch(self, item: Item, _size_bytes: int) -> None:
        if item not in self._elsewhere:
            raise Missing(f"{item} is not held")
        await self.cache.accept(item, self._elsewhere[item])

    def path(self, item: Item) -> Path:
        return self.folder / "attempts" / key_of(item)

    def counts(self, item: Item) -> bool:
        is_listed = item not in self.blobs.missing_items(Step(MANIFEST))
        assert is_listed == (item in self.cache.held)
        return is_listed

    async def serve(self, item: Item) -> bytes:
        await self.cache.obtain(item)
        return b"".join([bytes(block) async for block, _ in self.cache.blocks(item)])


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    blobs = DiskBlobStore(tmp_path, FULL_BYTES, durable=True)
    for item, data in FILES.items():
        blobs.put(item, data)
    return tmp_path


def reads_fail(code: int = errno.EIO) -> contextlib.AbstractContextManager[object]:
    return patch("weightrelay.storage.damage.open", side_effect=OSError(code, "it has failed"))


def reads_give_zeros() -> contextlib.AbstractContextManager[object]:
    class Zeros(io.FileIO):
        def read(self, size: int | None = -1) -> bytes:
            return bytes(len(super().read(size)))

    return patch("weightrelay.storage.damage.open", Zeros)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("fault", [reads_fail, lambda: reads_fail(errno.ESTALE), reads_give_zeros])
def test_the_last_copy_outlasts_a_passing_fault_of_the_disk(
    folder: Path, fault: Callable[[], contextlib.AbstractContextManager[object]], restarts: bool
) -> None:
    store = Store(folder)
    with fault():
        asyncio.run(store.cache.scrub())
    assert not any(map(store.counts, FILES))
    store = Store(folder) if restarts else store
    assert asyncio.run(store.serve(FIRST)) == FILES[FIRST]
    asyncio.run(store.cache.scrub())
    assert all(map(store.counts, FILES)) and store.blobs.files.used_bytes == FULL_BYTES


def test_a_file_that_cannot_be_read_is_not_said_to_be_missing(folder: Path) -> None:
    """On that word from every store, a trainer would replace the whole chain."""
    store = Store(folder)
    disk, inventory = DurableDisk(store.cache, Mock()), Inventory(LogState("test"), [], [], [])
    asyncio.run(store.cache.manifest(ATTEMPT))
    with reads_fail():
        for _ in range(2):
            with pytest.raises(Unavailable):
                asyncio.run(store.serve(FIRST))
        with pytest.raises(Unavailable):
            asyncio.run(take_stock(disk, KEYS, inventory))
    asyncio.run(take_stock(disk, KEYS, inventory))
    assert inventory.whole == [ATTEMPT]


@pytest.mark.parametrize(
    ("item", "data"),
    [
        pytest.param(FIRST, FILES[FIRST][::-1], id="rotten"),
        pytest.param(FIRST, FILES[SECOND], id="another piece"),
        pytest.param(ATTEMPT, RIVAL.encoded, id="another manifest"),
    ],
)
def test_the_scrub_finds_what_is_no_copy_and_a_full_disk_takes_a_good_one(
    folder: Path, item: Item, data: bytes
) -> None:
    Store(folder).path(item).write_bytes(data)
    store = Store(folder, elsewhere=FILES)
    asyncio.run(store.cache.scrub())
    assert [it for it in FILES if not store.counts(it)] == [item]
    assert asyncio.run(store.serve(item)) == FILES[item]
    assert store.counts(item) and store.blobs.files.used_bytes == FULL_BYTES
    assert len(list(store.path(item).parent.iterdir())) == len(FILES)


def test_an_empty_file_stops_counting_once_it_has_been_asked_for(folder: Path) -> None:
    store = Store(folder)
    store.path(FIRST).write_bytes(b"")
    with pytest.raises(Missing):
        asyncio.run(store.serve(FIRST))
    assert not store.counts(FIRST)


def test_a_piece_is_announced_though_its_sender_hung_up_during_the_write(tmp_path: Path) -> None:
    store, is_writing, has_hung_up = Store(tmp_path), threading.Event(), threading.Event()

    def write_slowly(path: Path, data: bytes, *, durable: bool) -> None:
        is_writing.set()
        has_hung_up.wait()
        write_file(path, data, durable=durable)

    async def send_and_hang_up() -> None:
        sending = asyncio.ensure_future(store.cache.accept(FIRST, FILES[FIRST]))
        await asyncio.to_thread(is_writing.wait)
        sending.cancel()
        has_hung_up.set()
        await asyncio.wait([sending])

    with patch("weightrelay.storage.disk_files.write_file", write_slowly):
        asyncio.run(send_and_hang_up())
    assert store.counts(FIRST)


@pytest.mark.parametrize(("durable", "left"), [(True, b""), (False, b""), (False, bytes(700))])
def test_what_a_power_cut_has_emptied_is_not_held_after_the_start(
    folder: Path, durable: bool, left: bytes
) -> None:
    Store(folder).path(FIRST).write_bytes(left)
    blobs = DiskBlobStore(folder, FULL_BYTES, durable=durable)
    assert blobs.missing_items(Step(MANIFEST)) == [FIRST]
    assert blobs.files.used_bytes == FULL_BYTES - len(FILES[FIRST])


def test_a_damaged_file_lends_its_room_to_its_own_repair(folder: Path) -> None:
    """Or the store would drop its older chain, to make room that it has."""
    store = Store(folder)
    store.blobs.discard(FIRST)
    assert store.blobs.lacking_bytes(Step(MANIFEST), MANIFEST.size_bytes) == 0


def test_a_high_water_mark_that_is_deleted_is_written_again(tmp_path: Path) -> None:
    async def scenario() -> None:
        mark = HighWaterMark("test", tmp_path, of_store=True)
        mark.adopt(LogState("test", revision=3))
        await mark.scrub()
        assert not any(tmp_path.iterdir())  # It has not caught up.
        mark.note_caught_up()
        await mark.save()
        (tmp_path / "seen").unlink()
        await mark.scrub()
        restarted = HighWaterMark("test", tmp_path, of_store=True)
        assert restarted.caught_up and restarted.seen.revision == 3

    asyncio.run(scenario())
