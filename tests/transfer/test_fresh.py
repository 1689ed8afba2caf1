import asyncio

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
