"""Turns an attempt's coded chunks into signed pieces, and puts those on the stores."""

import asyncio

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, PieceName, cut_range, encode_piece
from weightrelay.io.pieces.stores import Stores
from weightrelay.io.process.tasks import together
from weightrelay.io.process.threads import in_thread
from weightrelay.protocol.manifest import PieceInfo
from weightrelay.weights.layout import Layout


class Packer:
    def __init__(
        self, stores: Stores, sign: envelope.Sign, attempt: Attempt, layout: Layout, width: int
    ) -> None:
        self._stores, self._sign, self._attempt, self._layout = stores, sign, attempt, layout
        # If all the pieces of several ranges shared the network, none of them would arrive early.
        self._turns = asyncio.Semaphore(width)
        self.stored: dict[int, PieceInfo] = {}  # by index: those that are on two stores

    async def put_range(self, number: int, coded: dict[int, bytes]) -> None:
        """Stores a delta's range as one piece or several. Empties `coded`, as `put_piece` does."""
        sizes_bytes = [len(coded[chunk]) for chunk in sorted(coded)]
        pieces = cut_range(self._layout, number, min(coded), sizes_bytes)
        await together(*(self.put_piece(index, chunks, coded) for index, chunks in pieces.items()))

    async def put_piece(self, index: int, chunks: range, coded: dict[int, bytes]) -> None:
        """Takes its chunks out of `coded`, so they aren't held twice while the stores write."""
        name = PieceName(self._attempt, index)
        async with self._turns:
            taken = [coded.pop(chunk) for chunk in chunks]
            data = await in_thread(None, encode_piece, name, chunks.start, taken, self._sign)
            del taken
            await self._stores.put(name, data)
        self.stored[index] = PieceInfo.of(index, chunks, data)
