import asyncio
from unittest.mock import AsyncMock

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.transfer.fresh import Fresh
from weightrelay.transfer.uploader import in_blocks

NAMES = [PieceName(Attempt(1, 1, 1), index) for index in range(300)]
PIECE = bytes(1 << 20)


async def is_from_memory(fresh: Fresh, name: PieceName) -> bool:
    [(data, _)] = [block async for block in fresh.read(name)]
    return data.obj is PIECE


def test_a_piece_is_in_memory_for_just_the_readers_that_were_expected() -> None:
    async def scenario() -> None:
        fresh = Fresh(lambda _: in_blocks(b"on disk"))
        for readers, name in enumerate(NAMES[:4]):
            fresh.put(name, PIECE, readers)
            assert sum([await is_from_memory(fresh, name) for _ in range(5)]) == readers

    asyncio.run(scenario())


def test_unread_pieces_take_a_bounded_memory_which_reading_gives_back() -> None:
    async def scenario() -> None:
        fresh = Fresh(lambda _: in_blocks(b"on disk"))
        for _ in range(2):
            for name in NAMES:
                fresh.put(name, PIECE)
            assert sum([await is_from_memory(fresh, name) for name in NAMES]) == 256

    asyncio.run(scenario())


def test_a_pack_takes_what_is_in_memory_and_asks_the_disk_only_for_the_rest() -> None:
    async def scenario() -> None:
        from_disk = AsyncMock(return_value=[])
        fresh = Fresh(lambda _: in_blocks(b"on disk"), from_disk)
        for name in NAMES[2:5]:
            fresh.put(name, PIECE)
        await fresh.read_more(NAMES[:5], 9)
        from_disk.assert_awaited_once_with(NAMES[:2], 9)
        assert len(await fresh.read_more(NAMES[2:5], 2 * len(PIECE))) == 2
        assert [await is_from_memory(fresh, name) for name in NAMES[2:5]] == [False, False, True]

    asyncio.run(scenario())
