import asyncio
from unittest.mock import AsyncMock

import pytest

from weightrelay.codec.piece import Attempt, PieceName, decode_piece, encode_piece
from weightrelay.errors import Corrupt
from weightrelay.runtime.tasks import cancel
from weightrelay.worker.swarm.proofs import Proofs

NAME = PieceName(Attempt(1, 1, 1), 0, compacted=True)
PIECE = decode_piece(encode_piece(NAME, 0, [b"coded"]))


def test_copies_are_decoded_until_one_is_right_and_never_over_that() -> None:
    async def scenario() -> None:
        proofs, prove = Proofs(), AsyncMock(side_effect=[Corrupt("wrong"), None])
        judging = asyncio.create_task(proofs.judge(NAME, prove))
        wrong, right, late = (asyncio.create_task(proofs.is_proven(PIECE)) for _ in range(3))
        with pytest.raises(Corrupt):
            await wrong
        assert await right and not await late and not await proofs.is_proven(PIECE)
        assert prove.await_count == 2
        await cancel([judging])

    asyncio.run(scenario())


def test_a_piece_whose_decoding_is_cancelled_is_not_proven() -> None:
    async def scenario() -> None:
        proofs, has_begun = Proofs(), asyncio.Event()

        async def prove(_: object) -> None:
            has_begun.set()
            await asyncio.Future()

        judging = asyncio.create_task(proofs.judge(NAME, prove))
        arrival = asyncio.create_task(proofs.is_proven(PIECE))
        await has_begun.wait()
        await cancel([judging])
        assert not await arrival

    asyncio.run(scenario())
