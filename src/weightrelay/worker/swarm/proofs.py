"""Lets the builder's own decoding be the check of a snapshot piece.

Nobody signs such a piece, so only the hashes of what it decodes to can vouch for it. It may be
neither kept nor passed on before that. The builder decodes and hashes it anyway, so a check of the
swarm's own would do all of that work twice.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn

from weightrelay.codec.piece import Piece, PieceName
from weightrelay.errors import Corrupt

# Decodes a piece, and raises Corrupt if a hash differs.
Prove = Callable[[Piece], Awaitable[None]]
# Corrupt if the piece is wrong, or else whether it has been looked at.
_Verdict = asyncio.Future[Corrupt | bool]


class Proofs:
    def __init__(self) -> None:
        self._queues: dict[PieceName, asyncio.Queue[tuple[Piece, _Verdict]]] = {}

    async def judge(self, name: PieceName, prove: Prove) -> NoReturn:
        """Tries the copies that arrive, one at a time, until one is right.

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
        """False if no builder has looked at it. Raises Corrupt if one has, and it is wrong."""
        if (queue := self._queues.get(piece.name)) is None:
            return False
        verdict: _Verdict = asyncio.Future()
        queue.put_nowait((piece, verdict))
        if isinstance(outcome := await asyncio.shield(verdict), Corrupt):
            raise outcome
        return outcome
