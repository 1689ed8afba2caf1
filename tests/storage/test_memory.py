"""A relay's cache serves a checked piece from memory, whatever becomes of the write behind it.

Threads and timers run only when a test says so, which lets it stop the disk at any point.
"""

import asyncio
import errno
import os
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import AsyncMock, Mock, patch

import pytest

from tests.stored import Stored
from weightrelay.codec.piece import Attempt, Item, PieceName, encode_piece
from weightrelay.errors import Corrupt, Missing
from weightrelay.net.keyring import Keyring
from weightrelay.protocol.announcements import Block, Refusal
from weightrelay.protocol.log import LogState
from weightrelay.runtime.host import MemoryLimit
from weightrelay.storage import memory, reads
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.checks import open_signed_pack
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.transfer.uploader import Subscriber, Uploader

KEYS = cast(Keyring, SimpleNamespace(verify_trainer=lambda *_: None, has_trainer_signed=bool))
ATTEMPT = Attempt(1, 1, 1)
NAMES = [PieceName(ATTEMPT, index) for index in range(20)]
PIECES: dict[Item, bytes] = {it: encode_piece(it, it.index, [bytes(500)]) for it in NAMES}
FIRST = NAMES[0]
LIMIT_BYTES = 8 * len(PIECES[FIRST])  # Seven pieces may be queued.


class Node:
    def __init__(self, folder: Path, *, durable: bool = False) -> None:
        self.blobs = DiskBlobStore(folder, 1 << 20, durable=durable)
        self.cache = PieceCache(
            self.blobs,
            KEYS,
            AsyncMock(side_effect=Missing("no other node has it")),
            lambda: LogState("test"),
            may_compact=lambda *_: False,
            memory_bytes=LIMIT_BYTES,
        )
        self.writes: list[Callable[[], None]] = []
        self.timers: list[Callable[[], None]] = []

    def run_in_executor(self, pool: object, work: Callable[..., Any], *args: object) -> Any:
        """Does the work at once, unless it is a write behind."""
        future = asyncio.get_running_loop().create_future()

        def run() -> None:
            try:
                future.set_result(work(*args))
            except Exception as error:
                future.set_exception(error)

        self.writes.append(run) if pool else run()
        return future

    async def finish_writes(self) -> None:
        await settle()
        while self.writes:
            self.writes.pop(0)()
            await settle()

    async def accept(self, names: list[PieceName], readers: int = 0) -> None:
        for name in names:
            await self.cache.accept_pack({name: PIECES[name]}, readers, write_behind=True)

    async def serve(self, item: Item) -> bytes:
        return b"".join([bytes(block) async for block, _ in self.cache.blocks(item)])

    async def announced(self) -> list[PieceName]:
        """Returns the pieces that it announces, having checked that it serves each exactly."""
        names = [name for name in NAMES if name in self.cache.held]
        assert [await self.serve(name) for name in names] == [PIECES[name] for name in names]
        return names

    def on_disk(self) -> list[PieceName]:
        return list(filter(self.blobs.holds, NAMES))


async def settle() -> None:
    for _ in range(10):
        await asyncio.sleep(0)


@asynccontextmanager
async def running(folder: Path, *, durable: bool = False) -> AsyncIterator[Node]:
    node, loop = Node(folder, durable=durable), asyncio.get_running_loop()
    with (
        patch.object(loop, "run_in_executor", node.run_in_executor),
        patch.object(loop, "call_later", lambda _, expire: node.timers.append(expire)),
    ):
        yield node


def writes_fail(code: int = errno.EIO) -> Any:
    error = OSError(code, "it has failed")
    return patch("weightrelay.storage.disk_files.write_file", side_effect=error)


def test_a_piece_is_served_while_its_write_hangs_and_a_crash_leaves_nothing_of_it(
    tmp_path: Path,
) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            await node.accept(NAMES[:2])
            await node.finish_writes()
            await node.accept(NAMES[2:5])
            await settle()
            for expire in node.timers:
                expire()
            assert await node.announced() == await node.announced() == NAMES[:5]
            assert node.on_disk() == await Node(tmp_path).announced() == NAMES[:2]

    asyncio.run(scenario())


def test_queued_pieces_are_written_as_one_pack_for_each_version(tmp_path: Path) -> None:
    async def scenario() -> None:
        later = PieceName(Attempt(2, 1, 1), 0)
        async with running(tmp_path) as node:
            for name in NAMES[:5]:
                node.cache.memory.write_behind(name, PIECES[name], 0)
            node.cache.memory.write_behind(later, data := encode_piece(later, 0, [b"x"]), 0)
            await node.finish_writes()
        assert sorted(path.name for path in tmp_path.rglob("p[0-9]*")) == ["p0", "p0_1_2_3_4"]
        restarted = Node(tmp_path)
        assert await restarted.announced() == NAMES[:5]
        assert await restarted.serve(later) == data

    asyncio.run(scenario())


def test_the_part_of_a_pack_that_the_memory_cannot_queue_is_written_as_one_file(
    tmp_path: Path,
) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            await node.cache.accept_pack({it: PIECES[it] for it in NAMES[:10]}, write_behind=True)
            assert [path.name for path in tmp_path.rglob("p[0-9]*")] == ["p7_8_9"]
            assert await node.announced() == NAMES[:10]

    asyncio.run(scenario())


@pytest.mark.parametrize("is_written", [False, True])
def test_a_subscriber_gets_exact_packs_and_a_refusal_for_the_piece_that_is_lost(
    tmp_path: Path, is_written: bool
) -> None:
    frames: list[list[bytes | None]] = []

    async def send(batch: list[Block | Refusal]) -> None:
        frames.append([bytes(it.data) if isinstance(it, Block) else None for it in batch])

    async def scenario() -> None:
        async with running(tmp_path) as node:
            await node.accept(NAMES[:7])
            if is_written:
                await node.finish_writes()
                rotten = Stored(tmp_path / "attempts" / str(NAMES[4]))
                rotten.write_bytes(PIECES[NAMES[4]][:-1] + b"x")
            else:
                node.cache.memory.discard(NAMES[4])
            uploader, subscriber = Uploader(node.cache.held, node.cache.blocks), Subscriber()
            uploader.read_more = node.cache.read_more
            subscriber.enqueue(NAMES[:7])
            with patch.object(Uploader, "_pack_bytes", return_value=3 * len(PIECES[FIRST])):
                while subscriber.deltas:
                    await uploader._reply(Mock(send=send), subscriber, subscriber.deltas)
            assert NAMES[4] not in node.cache.held

    with patch("weightrelay.transfer.uploader.now_s", int), patch.object(reads, "now_s", int):
        asyncio.run(scenario())
    pieces = [PIECES[name] for name in NAMES]
    assert frames == [pieces[:3], pieces[3:4], [None], pieces[5:7]]


def test_scattered_pieces_of_several_files_are_read_exactly_unless_one_is_cut_short(
    tmp_path: Path,
) -> None:
    blobs = DiskBlobStore(tmp_path, 1 << 20, durable=False)
    for names in (NAMES[:8], NAMES[8:]):
        blobs.put_all({name: PIECES[name] for name in names})

    def read(numbers: list[int]) -> list[bytes]:
        with patch.object(reads, "now_s", int):
            found = reads.DiskReads(blobs).read_more([NAMES[it] for it in numbers], 1 << 20)
            return [*map(bytes, asyncio.run(found))]

    for numbers in ([5, 1, 2, 19, 9, 7], [3, 3, 4]):
        assert read(numbers) == [PIECES[NAMES[it]] for it in numbers]
    os.truncate(file := next(tmp_path.rglob("p8_*")), file.stat().st_size - 1)
    assert read([9, 19]) == []


@pytest.mark.parametrize("size_bytes", [0, 500, 3 << 20])
@pytest.mark.parametrize("fault", ["flipped", "cut", "empty", "misnamed", "unsigned"])
def test_a_pack_with_one_bad_piece_is_refused(size_bytes: int, fault: str) -> None:
    def verify(body_hash: bytes, signature: bytes) -> None:
        if signature != 2 * body_hash:
            raise Corrupt("it is not signed")

    keys = cast(Keyring, SimpleNamespace(verify_trainer=verify, has_trainer_signed=lambda _: False))
    pack = {it: encode_piece(it, 0, [bytes(size_bytes)], lambda it: 2 * it) for it in NAMES[:3]}
    assert [piece.name for piece in open_signed_pack(keys, pack)] == NAMES[:3]
    good = pack[name := NAMES[1]]
    pack[name] = {
        "flipped": good[:-97] + bytes([good[-97] ^ 1]) + good[-96:],
        "cut": good[:50],
        "empty": b"",
        "misnamed": pack[NAMES[2]],
        "unsigned": encode_piece(name, 0, [bytes(size_bytes)]),
    }[fault]
    with pytest.raises(Corrupt):
        open_signed_pack(keys, pack)


def test_a_damaged_piece_is_neither_announced_nor_written(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            with pytest.raises(Corrupt):
                await node.cache.accept_pack({FIRST: b"x" + PIECES[FIRST][1:]}, write_behind=True)
            await node.finish_writes()
            assert await node.announced() == node.on_disk() == []

    asyncio.run(scenario())


def test_beyond_the_limit_a_piece_is_written_before_it_is_announced(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            await node.accept(NAMES, readers=5)
            assert node.cache.memory.size_bytes <= LIMIT_BYTES
            assert node.on_disk() == NAMES[7:]
            assert await node.announced() == NAMES
            await node.finish_writes()
            assert node.on_disk() == await node.announced() == NAMES

    asyncio.run(scenario())


@pytest.mark.parametrize("code", [errno.EIO, errno.ENOSPC])
def test_a_piece_whose_write_fails_is_served_for_as_long_as_it_is_announced(
    tmp_path: Path, code: int
) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            with writes_fail(code):
                for count, name in enumerate(NAMES, 1):
                    await node.accept([name])
                    await node.finish_writes()
                    assert await node.announced() == NAMES[:count][-8:]
            assert node.cache.has_overflowed(ATTEMPT)
            assert node.cache.memory.size_bytes == LIMIT_BYTES

    asyncio.run(scenario())


def test_pieces_that_the_disk_refuses_do_not_evict_those_that_are_queued(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            with writes_fail():
                await node.accept(NAMES)
            assert await node.announced() == [*NAMES[:7], NAMES[-1]]
            await node.finish_writes()
            assert node.on_disk() == NAMES[:7]

    asyncio.run(scenario())


def test_a_written_piece_leaves_memory_once_it_has_been_read_or_has_waited(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            for readers in range(4):
                await node.accept([NAMES[readers]], readers)
            await node.finish_writes()
            for first in range(1, 4):
                assert [it for it in NAMES if it in node.cache.memory] == NAMES[first:4]
                if first < 3:
                    assert await node.announced() == NAMES[:4]
            for expire in node.timers:
                expire()
            assert node.cache.memory.size_bytes == 0
            assert await node.announced() == NAMES[:4]

    asyncio.run(scenario())


def test_no_write_behind_brings_back_a_version_that_has_been_deleted(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            await node.accept(NAMES[:5])
            await settle()
            assert node.writes
            removal = asyncio.create_task(node.cache.remove(lambda _: True))
            await settle()
            await node.finish_writes()
            await removal
            assert await node.announced() == []
            assert (node.blobs.attempts(), node.cache.memory.size_bytes) == ([], 0)
            await node.accept(NAMES[:7])  # The whole queue is free again.
            assert node.on_disk() == []

    asyncio.run(scenario())


def test_a_flush_ends_once_the_queue_is_on_the_disk(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with running(tmp_path) as node:
            await node.accept(NAMES[:5])
            flush = asyncio.create_task(node.cache.memory.flush())
            await settle()
            assert not flush.done()
            await node.finish_writes()
            assert flush.done() and node.on_disk() == NAMES[:5]

    asyncio.run(scenario())


def test_a_store_accepts_only_what_is_on_its_disk(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with running(tmp_path, durable=True) as node:
            await node.accept([FIRST], readers=1)
            with writes_fail(), pytest.raises(OSError, match="it has failed"):
                await node.accept([NAMES[1]])
            assert node.cache.memory.size_bytes == 0
            assert node.on_disk() == await node.announced() == [FIRST]

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("available_gib", "limits_gib", "budget_gib"), [(64, [], 2), (4, [], 1), (64, [16, 1], 0.25)]
)
def test_a_small_host_or_container_lowers_the_limit(
    available_gib: int, limits_gib: list[int], budget_gib: float
) -> None:
    limits = [MemoryLimit(it << 30, 0) for it in limits_gib]
    with (
        patch.object(memory, "available_memory_bytes", return_value=available_gib << 30),
        patch.object(memory, "memory_limits", return_value=limits),
    ):
        assert memory.memory_budget_bytes() == budget_gib * (1 << 30)
