"""This module lets the builder's own decoding serve as the check of a snapshot piece.

Such a piece is unsigned, so it is verified only by the hashes of its decoded chunks. It may be
neither cached nor passed on before that. The builder decodes and hashes the piece anyway, so a
separate check would do all of that work twice.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn

from weightrelay.codec.piece import Piece, PieceName
from weightrelay.errors import Corrupt

# A `Prove` decodes a piece, and raises Corrupt if a hash differs.
Prove = Callable[[Piece], Awaitable[None]]
# A verdict is Corrupt if the piece is wrong, and otherwise says whether the piece was checked.
_Verdict = asyncio.Future[Corrupt | bool]


class Proofs:
    def __init__(self) -> None:
        self._queues: dict[PieceName, asyncio.Queue[tuple[Piece, _Verdict]]] = {}

    async def judge(self, name: PieceName, prove: Prove) -> NoReturn:
        """Checks the copies that arrive, one at a time, until one is right.

        `prove` writes to a buffer, so it runs here, in a task that the builder can cancel.
        """
        queue = self._queues[name] = asyncio.Queue()
        verdict: _Verdict = asyncio.Future()
        try:
            while not (verdict.done() and verdict.result() is True):
                piece, verdict = await queue.get()
                try:
                    await prove(piece)
                    verdict.set_result(True)
                except Corrupt as error:
                    verdict.set_result(error)
        finally:
            if self._queues.get(name) is queue:
                del self._queues[name]
            for left in [verdict, *(queue.get_nowait()[1] for _ in range(queue.qsize()))]:
                if not left.done():
                    left.set_result(False)
        await asyncio.Future()
        raise AssertionError("it ends only by being cancelled")

    async def is_proven(self, piece: Piece) -> bool:
        """Returns whether the builder has verified a piece. Raises Corrupt if it was wrong."""
        if (queue := self._queues.get(piece.name)) is None:
            return False
        verdict: _Verdict = asyncio.Future()
        queue.put_nowait((piece, verdict))
        if isinstance(outcome := await asyncio.shield(verdict), Corrupt):
            raise outcome
        return outcome
