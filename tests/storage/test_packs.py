"""How pieces are gathered into packs, which packs are allowed, and how a disk writes one."""

import asyncio
import errno
import os
from collections.abc import Iterable
from pathlib import Path
from unittest.mock import patch

import pytest

from weightrelay.codec.pack import MAX_PACK_BYTES, MAX_PACK_PIECES, Index, Pack, check_index
from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.errors import Corrupt, NoSpace
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.pack_queue import PackQueue

ATTEMPT = Attempt(1, 1, 1)
NAMES = [PieceName(ATTEMPT, index) for index in range(100)]
THREE: dict[Item, bytes] = {name: bytes([name.index]) * 200 for name in NAMES[:3]}


class SlowStores:
    """It confirms a pack only when the test sets that pack's reply."""

    def __init__(self) -> None:
        self.queue = PackQueue(self._send)
        self.packs: list[Pack] = []
        self.replies: list[asyncio.Future[None]] = []
        self._changes = Notifier()

    def put(self, items: Iterable[Item], data: bytes = b"x") -> list[asyncio.Task[None]]:
        return [asyncio.create_task(self.queue.put(item, data)) for item in items]

    async def has_been_sent(self, count: int) -> None:
        await self._changes.until(lambda: len(self.packs) >= count)

    async def _send(self, pack: Pack) -> None:
        self.packs.append(pack)
        self.replies.append(reply := asyncio.Future[None]())
        self._changes.announce()
        await reply


def packs_of(items: list[tuple[Item, bytes]]) -> list[Pack]:
    packs: list[Pack] = []

    async def send(pack: Pack) -> None:
        check_index(pack.contents)
        packs.append(pack)

    async def put_all() -> None:
        queue = PackQueue(send)
        await asyncio.gather(*(queue.put(*it) for it in items))

    asyncio.run(put_all())
    return packs


@pytest.mark.parametrize(
    ("sizes_bytes", "counts"),
    [
        ([0, 1, 700], [3]),
        ([9] * (MAX_PACK_PIECES + 1), [1, MAX_PACK_PIECES]),
        ([MAX_PACK_BYTES // 2] * 3, [1, 2]),
        ([5, MAX_PACK_BYTES + 1, 5, 5], [1, 1, 2]),
    ],
)
def test_a_pack_closes_at_its_limits_and_gives_back_every_piece(
    sizes_bytes: list[int], counts: list[int]
) -> None:
    items: dict[Item, bytes] = {NAMES[n]: bytes([n]) * size for n, size in enumerate(sizes_bytes)}
    packs = packs_of(list(items.items()))
    assert sorted(len(pack.contents) for pack in packs) == counts
    assert {item: bytes(data) for pack in packs for item, data in pack.split().items()} == items


def test_a_manifest_another_attempt_and_a_repeated_piece_each_begin_a_pack() -> None:
    items = NAMES[0], ATTEMPT, NAMES[1], NAMES[1], PieceName(Attempt(1, 2, 1), 2)
    assert [len(it.contents) for it in packs_of([(item, b"x") for item in items])] == [1] * 5


def test_a_pack_grows_while_the_stores_are_behind() -> None:
    async def run() -> None:
        stores, puts = SlowStores(), []
        for count, name in enumerate(NAMES[:4], 1):
            puts += stores.put([name])
            await stores.has_been_sent(count)
        for name in NAMES[4:7]:
            puts += stores.put([name])
            await asyncio.sleep(0.01)  # This is longer than a pack lingers.
        assert not any(put.done() for put in puts)
        stores.replies[0].set_result(None)
        await stores.has_been_sent(5)
        assert list(stores.packs[4].split()) == NAMES[4:7]
        await cancel(puts)

    asyncio.run(run())


def test_every_piece_of_a_refused_pack_fails_with_the_reason() -> None:
    async def run() -> None:
        stores = SlowStores()
        puts = stores.put(NAMES[:3])
        await stores.has_been_sent(1)
        stores.replies[0].set_exception(full := NoSpace("full"))
        assert await asyncio.gather(*puts, return_exceptions=True) == [full] * 3

    asyncio.run(run())


def test_a_pack_is_given_up_with_its_last_caller() -> None:
    async def run() -> None:
        stores = SlowStores()
        first, last = stores.put(NAMES[:2])
        await stores.has_been_sent(1)
        await cancel([first])
        assert not stores.replies[0].done()
        await cancel([last])
        assert stores.replies[0].cancelled()

        unsent = stores.put(NAMES[2:3])
        await asyncio.sleep(0)
        await cancel(unsent)
        puts = stores.put(NAMES[3:4])
        await stores.has_been_sent(2)
        assert list(stores.packs[1].split()) == NAMES[3:4]
        await cancel(puts)

    asyncio.run(run())


@pytest.mark.parametrize(
    ("index", "reason"),
    [
        ([], "between 1 and"),
        ([(name, 1) for name in NAMES], "between 1 and"),
        ([(NAMES[0], 1), (ATTEMPT, 1)], "manifest must be alone"),
        ([(NAMES[0], 1), (NAMES[0], 2)], "twice"),
        ([(NAMES[0], MAX_PACK_BYTES), (NAMES[1], 1)], "longer than"),
    ],
)
def test_a_malformed_index_is_refused(index: Index, reason: str) -> None:
    with pytest.raises(Corrupt, match=reason):
        check_index(index)


def test_a_pack_is_synced_before_it_has_its_name(tmp_path: Path) -> None:
    blobs, synced = DiskBlobStore(tmp_path, 1000, durable=True), set[int]()
    blobs.put(NAMES[9], bytes(100))

    def fsync(fd: int) -> None:
        assert blobs.items(ATTEMPT) == [NAMES[9]]
        synced.add(os.fstat(fd).st_ino)

    with patch("os.fsync", fsync):
        blobs.put_all(THREE)
    assert synced == {(tmp_path / f"attempts/{ATTEMPT}/p0_1_2").stat().st_ino}
    assert (blobs.files.used_bytes, blobs.files.free_bytes()) == (700, 300)


def test_a_pack_that_is_sent_again_needs_no_more_room(tmp_path: Path) -> None:
    blobs = DiskBlobStore(tmp_path, 700, durable=True)
    blobs.put_all(THREE)
    blobs.put_all(THREE)
    with pytest.raises(NoSpace, match="raise disk_limit_bytes"):
        blobs.put_all({NAMES[3]: bytes(200), NAMES[4]: bytes(200)})
    assert (blobs.files.used_bytes, blobs.files.free_bytes()) == (600, 100)


def test_a_failed_sync_leaves_no_file_and_frees_the_room(tmp_path: Path) -> None:
    blobs = DiskBlobStore(tmp_path, 1000, durable=True)
    with (
        patch("os.fsync", side_effect=OSError(errno.EIO, "bad disk")),
        pytest.raises(OSError, match="bad disk"),
    ):
        blobs.put_all(THREE)
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]
    assert (blobs.files.used_bytes, blobs.files.free_bytes()) == (0, 1000)
    assert blobs.files.write_trouble


def test_a_long_pass_gathers_its_pieces_until_a_pack_is_full_or_the_pass_ends() -> None:
    async def put_slowly() -> list[int]:
        stores, puts = SlowStores(), []
        with stores.queue.gathering(3600.0):
            for name in NAMES[: MAX_PACK_PIECES + 3]:
                puts += stores.put([name])
                await asyncio.sleep(0.003)
            await stores.has_been_sent(1)
        await stores.has_been_sent(2)
        await cancel(puts)
        return [len(pack.contents) for pack in stores.packs]

    assert asyncio.run(put_slowly()) == [MAX_PACK_PIECES, 3]
